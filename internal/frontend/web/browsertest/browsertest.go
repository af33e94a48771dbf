// Package browsertest drives headless Chromium for tests of the web interface.
package browsertest

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
)

const (
	browserTimeout = 5 * time.Minute
	waitTimeout    = time.Minute
)

// Browser is one tab. Its methods fail the test on any error, and so does an error on the page's console.
type Browser struct {
	t   *testing.T
	ctx context.Context
}

// Start starts Chromium for the duration of the test, or skips the test if it is not on PATH.
func Start(t *testing.T) *Browser {
	t.Helper()
	path := findChromium()
	if path == "" {
		t.Skip("Chromium is not on PATH")
	}
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(path), chromedp.DisableGPU,
		chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true),
		chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"), chromedp.Env("TZ=UTC"))
	if os.Geteuid() == 0 {
		options = append(options, chromedp.NoSandbox)
	}
	ctx, cancelTimeout := context.WithTimeout(context.Background(), browserTimeout)
	t.Cleanup(cancelTimeout)
	ctx, stopBrowser := chromedp.NewExecAllocator(ctx, options...)
	t.Cleanup(stopBrowser)
	ctx, closeTab := chromedp.NewContext(ctx)
	t.Cleanup(closeTab)
	browser := &Browser{t, ctx}
	browser.Do(chromedp.EmulateViewport(1280, 720))
	browser.watchConsole()
	return browser
}

func findChromium() string {
	for _, name := range []string{"chromium", "chromium-browser", "google-chrome"} {
		if path, err := exec.LookPath(name); err == nil {
			return path
		}
	}
	return ""
}

// watchConsole reports exceptions and policy violations. A failed request is the page's to display.
func (b *Browser) watchConsole() {
	ctx, cancel := context.WithCancel(b.ctx)
	messages := chromedp.Console(ctx)
	done := make(chan struct{})
	go func() {
		defer close(done)
		for message, err := range messages {
			if err != nil {
				return
			}
			if message.Type != chromedp.ConsoleLog && !strings.Contains(message.Text, "Failed to load resource") {
				b.t.Errorf("browser console: %s: %s", message.Type, message.Text)
			}
		}
	}()
	b.t.Cleanup(func() {
		cancel()
		<-done
	})
}

// Do runs actions in order.
func (b *Browser) Do(actions ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	if err := chromedp.Do(b.ctx, actions...); err != nil {
		b.t.Fatal(err)
	}
}

// Open loads url into a new document.
func (b *Browser) Open(url string) {
	b.t.Helper()
	b.Do(chromedp.Navigate("about:blank"), chromedp.Navigate(url))
}

// Evaluate returns the value of a JavaScript expression, converted to a string.
func (b *Browser) Evaluate(expression string) string {
	b.t.Helper()
	value, err := chromedp.Run(b.ctx, chromedp.Evaluate[string]("String("+expression+")"))
	if err != nil {
		b.t.Fatalf("evaluate %s: %v", expression, err)
	}
	return value
}

// WaitUntil waits until the page is idle and a JavaScript expression is true.
func (b *Browser) WaitUntil(expression string) {
	b.t.Helper()
	deadline := time.Now().Add(waitTimeout)
	for b.Evaluate(`!document.querySelector("[aria-busy=true]") && Boolean(`+expression+")") != "true" {
		if time.Now().After(deadline) {
			b.t.Fatalf("timeout: %s is false on a page that reads:\n%.1500s",
				expression, b.Evaluate(`document.querySelector("main")?.innerText`))
		}
		time.Sleep(20 * time.Millisecond)
	}
}

// WaitForText waits until an element that matches selector contains text.
func (b *Browser) WaitForText(selector, text string) {
	b.t.Helper()
	b.WaitUntil(fmt.Sprintf("[...document.querySelectorAll(%q)].some((element) => element.textContent.includes(%q))", selector, text))
}

// Click clicks the middle of the first element that matches selector, once pending frames are drawn.
func (b *Browser) Click(selector string) {
	b.t.Helper()
	b.WaitForText(selector, "")
	center, err := chromedp.Run(b.ctx, chromedp.Evaluate[[2]float64](fmt.Sprintf(`(async () => {
		document.querySelector(%[1]q).scrollIntoView({block: "nearest"});
		await new Promise(requestAnimationFrame);
		await new Promise(requestAnimationFrame);
		const box = document.querySelector(%[1]q).getBoundingClientRect();
		return [box.x + box.width / 2, box.y + box.height / 2];
	})()`, selector), chromedp.EvalAwaitPromise))
	if err != nil {
		b.t.Fatalf("locate %s: %v", selector, err)
	}
	b.Do(chromedp.MouseClickXY(center[0], center[1]))
}

// Type clicks the element that matches selector, and types keys. A carriage return is the Enter key.
func (b *Browser) Type(selector, keys string) {
	b.t.Helper()
	b.Click(selector)
	b.Do(chromedp.KeyEvent(keys))
}

// SaveScreenshot writes name.png to the directory in KILNTRACE_SCREENSHOTS, if that is set.
func (b *Browser) SaveScreenshot(name string) {
	b.t.Helper()
	directory := os.Getenv("KILNTRACE_SCREENSHOTS")
	if directory == "" {
		return
	}
	image, err := chromedp.Run(b.ctx, chromedp.CaptureScreenshot())
	if err == nil {
		err = os.WriteFile(filepath.Join(directory, name+".png"), image, 0o644)
	}
	if err != nil {
		b.t.Fatal(err)
	}
}
