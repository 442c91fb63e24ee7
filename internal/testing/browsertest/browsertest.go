// Package browsertest opens pages in headless Chromium for tests.
package browsertest

import (
	"context"
	"fmt"
	"net"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
)

// pageTimeout bounds the life of a page. It is long because a loaded machine starts Chromium slowly.
const pageTimeout = 3 * time.Minute

// Page is one browser tab. Its methods fail the test on error, so only the test's goroutine may call them.
type Page struct {
	tb                   testing.TB
	ctx                  context.Context
	allowsFailedRequests atomic.Bool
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

	page := &Page{tb: tb, ctx: ctx}
	messages, done := chromedp.Console(ctx), make(chan struct{})
	go func() {
		defer close(done)
		for message, err := range messages {
			if err != nil {
				return // the tab was closed
			}
			isAllowed := page.allowsFailedRequests.Load() && strings.Contains(fmt.Sprint(message), "Failed to load resource")
			if message.IsException() || message.Type == chromedp.ConsoleError && !isAllowed {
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

// Click waits for a visible element that matches a CSS selector and clicks it. It does both in one
// script, because a page that refreshes itself may replace or move the element at any other time.
func (p *Page) Click(selector string) {
	p.tb.Helper()
	p.WaitUntil(fmt.Sprintf("(element => element?.checkVisibility() && (element.click(), true))(document.querySelector(%q))", selector))
}

// AllowFailedRequests lets the page's requests fail from now on, for a test that stops the server.
func (p *Page) AllowFailedRequests() { p.allowsFailedRequests.Store(true) }

// SetInput replaces the text of the input element that matches a CSS selector.
func (p *Page) SetInput(selector, text string) {
	p.tb.Helper()
	Evaluate[bool](p, fmt.Sprintf(`Object.assign(document.querySelector(%q), {value: %q}).dispatchEvent(new Event("input"))`, selector, text))
}

// SaveScreenshot writes the whole page to name.png in the test's artifact directory, which "go test -artifacts" keeps.
func (p *Page) SaveScreenshot(name string) {
	p.tb.Helper()
	image := runAction(p, "take a screenshot", chromedp.FullScreenshot(100))
	if err := os.WriteFile(filepath.Join(p.tb.ArtifactDir(), name+".png"), image, 0o644); err != nil {
		p.tb.Fatal(err)
	}
}
