package web

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"kilntrace/internal/engine/trace"
	"kilntrace/internal/engine/trace/tracetest"
	"kilntrace/internal/frontend/web/browsertest"
)

func openReport(t *testing.T, answer *trace.Answer) *browsertest.Browser {
	var report bytes.Buffer
	if err := WriteReport(&report, answer); err != nil {
		t.Fatal(err)
	}
	path := filepath.Join(t.TempDir(), "report.html")
	if err := os.WriteFile(path, report.Bytes(), 0o644); err != nil {
		t.Fatal(err)
	}
	browser := browsertest.Start(t)
	browser.Open("file://" + path)
	return browser
}

func TestReportOpensOnTheCauseAndShowsDetails(t *testing.T) {
	const markup = `</script></pre><img src=x><!--`
	answer, _ := tracetest.NewRefusal()
	answer.Traces[0].Steps[0].Fields["note"] = markup
	browser := openReport(t, answer)
	browser.WaitForText("h1", "RouteBlocked reason=PointLocked(3)")
	browser.WaitForText(".row-count", "4 of 8 shown")
	browser.WaitForText(".details", "Rule/RouteBlocked")

	browser.Click("#node-s2 .expand")
	browser.Click("#node-s3 .summary")
	for _, expected := range []string{"80%", "triggered by CancelRoute", "tcp.seq_raw == 2", "00:00:00.000240000"} {
		browser.WaitForText(".details", expected)
	}
	browser.Click("label:has([value=all])")
	browser.WaitForText(".row-count", "8 of 8 shown")
	browser.WaitUntil(`new Set(["s1", "s2", "g1"].map((id) =>
		getComputedStyle(document.querySelector("#node-" + id + " .line")).strokeDasharray)).size === 3`)
	browser.SaveScreenshot("report")

	browser.Click("#node-s1 .summary")
	browser.WaitForText(".details", "18446744073709551615")
	browser.WaitForText(".details", markup)
	browser.WaitUntil(`document.images.length === 0 && performance.getEntriesByType("resource").length === 0`)

	browser.Click("[name=observed]")
	browser.WaitForText(".row-count", "6 of 8 shown")
}

func TestReportHandlesTwoThousandStepsOnFortyHosts(t *testing.T) {
	answer, _ := tracetest.NewFanout(38, 500)
	browser := openReport(t, answer)
	browser.WaitForText(".trace-summary", "40 hosts")
	browser.WaitForText(".row-count", "5 of 2,002 shown")

	browser.Click("label:has([value=all])")
	browser.WaitForText(".row[aria-selected=true]", "cause")
	browser.WaitUntil(`document.querySelectorAll(".host-name").length === 40 && document.querySelectorAll(".row").length < 60`)
	browser.Type("[type=search]", "motor-30\r")
	browser.WaitForText(".row[aria-selected=true]", "point-30 → motor-30")
	browser.SaveScreenshot("large")

	browser.Click(".row[aria-selected=true] .summary")
	browser.Do(chromedp.KeyEvent(kb.Home + kb.ArrowLeft))
	browser.WaitForText(".row-count", "1 of 2,002 shown")
}
