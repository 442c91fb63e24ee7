// Package browsertest opens pages in headless Chromium for tests.
package browsertest

import (
	"context"
	"fmt"
	"net"
	"net/url"
	"os/exec"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
)

// pageTimeout bounds the life of a page. It is long because a loaded machine starts Chromium slowly.
const pageTimeout = 3 * time.Minute

// Page is one browser tab. Its methods fail the test on error, so only the test's goroutine may call them.
type Page struct {
	tb  testing.TB
	ctx context.Context
}

// Open starts a browser that resolves no host name except localhost, and loads url. It skips the test
// if Chromium is not installed. The test fails if the page logs an error, throws an exception or fails
// to load a resource. The browser exits when the test ends.
func Open(tb testing.TB, url string) *Page {
	tb.Helper()
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(findBrowser(tb)),
		chromedp.StartTimeout(pageTimeout), chromedp.WindowSize(1280, 900),
		chromedp.Flag("host-resolver-rules", formatResolverRules(url)))
	ctx, cancelTimeout := context.WithTimeout(context.Background(), pageTimeout)
	tb.Cleanup(cancelTimeout)
	ctx, stopBrowser := chromedp.NewExecAllocator(ctx, options...)
	tb.Cleanup(stopBrowser)
	ctx, closeTab := chromedp.NewContext(ctx)

	messages, done := chromedp.Console(ctx), make(chan struct{})
	go func() {
		defer close(done)
		for message, err := range messages {
			if err != nil {
				return // the tab was closed
			}
			if message.IsException() || message.Type == chromedp.ConsoleError {
				tb.Errorf("browser console: %v", message)
			}
		}
	}()
	tb.Cleanup(func() {
		// A browser that is killed leaves its socket directory behind. If this fails, stopBrowser kills it.
		_ = chromedp.Cancel(ctx)
		closeTab()
		<-done
	})
	page := &Page{tb: tb, ctx: ctx}
	runAction(page, "load "+url, chromedp.Navigate(url))
	return page
}

// formatResolverRules confines the browser to the loopback interface, on which each gateway of a lab has its own address.
func formatResolverRules(pageURL string) string {
	rules := "MAP * ~NOTFOUND, EXCLUDE localhost, EXCLUDE 127.0.0.1"
	if parsed, err := url.Parse(pageURL); err == nil && net.ParseIP(parsed.Hostname()).IsLoopback() {
		rules += ", EXCLUDE " + parsed.Hostname()
	}
	return rules
}

func findBrowser(tb testing.TB) string {
	tb.Helper()
	names := []string{"chromium", "chromium-browser", "google-chrome"}
	for _, name := range names {
		if path, err := exec.LookPath(name); err == nil {
			return path
		}
	}
	tb.Skipf("browser test skipped: none of %q is in PATH", names)
	return ""
}

func runAction[Result any](page *Page, description string, action chromedp.Action[Result]) Result {
	page.tb.Helper()
	result, err := chromedp.Run(page.ctx, action)
	if err != nil {
		page.tb.Fatalf("browser: %s: %v", description, err)
	}
	return result
}

// Evaluate returns the value of a JavaScript expression, decoded from JSON.
func Evaluate[Result any](page *Page, expression string) Result {
	page.tb.Helper()
	return runAction(page, "evaluate "+expression, chromedp.Evaluate[Result](expression))
}

// WaitUntil returns once a JavaScript expression is truthy.
func (p *Page) WaitUntil(expression string) {
	p.tb.Helper()
	runAction(p, "wait until "+expression, chromedp.Poll[bool]("Boolean("+expression+")",
		chromedp.WithPollingInterval(50*time.Millisecond), chromedp.WithPollingTimeout(pageTimeout)))
}

// ListTexts returns the rendered text of every element that matches a CSS selector.
func (p *Page) ListTexts(selector string) []string {
	p.tb.Helper()
	return Evaluate[[]string](p,
		fmt.Sprintf("[...document.querySelectorAll(%q)].map(element => element.innerText ?? element.textContent)", selector))
}

// Click waits for an element that matches a CSS selector and clicks it.
func (p *Page) Click(selector string) {
	p.tb.Helper()
	runAction(p, "click "+selector, chromedp.Click(chromedp.CSS(selector)))
}
