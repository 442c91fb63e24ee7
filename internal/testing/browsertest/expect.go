package browsertest

import (
	"fmt"
	"slices"
	"time"

	"github.com/chromedp/chromedp"
)

// PhoneWidth is the width of a common phone's viewport, in CSS pixels.
const PhoneWidth = 390

// WaitForText returns once the first element that matches a CSS selector contains text.
func (p *Page) WaitForText(selector, text string) {
	p.tb.Helper()
	p.WaitUntil(fmt.Sprintf("document.querySelector(%q)?.textContent.includes(%q)", selector, text))
}

// WaitForTexts is ExpectTexts for a page that refreshes itself.
func (p *Page) WaitForTexts(selector string, expected ...string) {
	p.tb.Helper()
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
		if slices.Equal(p.ListTexts(selector), expected) {
			return
		}
	}
	p.ExpectTexts(selector, expected...)
}

// ExpectTexts fails the test unless ListTexts returns expected.
func (p *Page) ExpectTexts(selector string, expected ...string) {
	p.tb.Helper()
	if texts := p.ListTexts(selector); !slices.Equal(texts, expected) {
		p.tb.Errorf("%s shows %q, expected %q", selector, texts, expected)
	}
}

// SetViewportWidth resizes the viewport to width CSS pixels.
func (p *Page) SetViewportWidth(width int64) {
	p.tb.Helper()
	runAction(p, "resize the viewport", chromedp.EmulateViewport(width, 900))
}

// ExpectNoneCutOff fails the test unless some elements match a CSS selector, and all are visible without scrolling sideways.
func (p *Page) ExpectNoneCutOff(selector string) {
	p.tb.Helper()
	cutOff := Evaluate[[]string](p, fmt.Sprintf(`[...document.querySelectorAll(%q)].filter(element => {
		const box = element.getBoundingClientRect();
		return !element.checkVisibility() || box.left < 0 || box.right > document.documentElement.clientWidth;
	}).map(element => element.textContent)`, selector))
	if len(cutOff) > 0 || len(p.ListTexts(selector)) == 0 {
		p.tb.Errorf("of %s, these are cut off: %q; expected some elements, all within the viewport", selector, cutOff)
	}
}

// ExpectReadableOnPhone narrows the viewport, and fails the test unless every table cell
// shows its column's title, and all text of the charts is drawn at 12 px or more.
func (p *Page) ExpectReadableOnPhone() {
	p.tb.Helper()
	p.SetViewportWidth(PhoneWidth)
	unreadable := Evaluate[[]string](p, `[
		...[...document.querySelectorAll("td")].filter(cell => getComputedStyle(cell, "::before").content !== JSON.stringify(cell.dataset.title)),
		...[...document.querySelectorAll("svg text")].filter(text => parseFloat(getComputedStyle(text).fontSize) * text.getScreenCTM().a < 12),
	].filter(element => element.checkVisibility()).map(element => element.textContent)`)
	if len(unreadable) > 0 || len(p.ListTexts("td")) == 0 {
		p.tb.Errorf("these cells lack a title or these labels are too small: %q; expected some cells, all readable", unreadable)
	}
}
