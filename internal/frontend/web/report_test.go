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
	rules := map[string]string{"Lock/Check": "Lock/Check\n  1. call ReadPoint to Point\n  2. reply RouteBlocked"}
	if err := (Report{Answer: answer, Rules: rules}).Write(&report); err != nil {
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
	answer.Traces[0].Steps[5].Rule = "Lock/Check/2"
	browser := openReport(t, answer)
	browser.WaitForText("title", "SetRoute note=")
	browser.WaitForText("h1", "RouteBlocked reason=PointLocked(3)lock-01 → route-01 on ctl-001")
	browser.WaitForText(".row-count", "4 of 8 shown")
	browser.WaitForText(".details mark", "2. reply RouteBlocked")
	browser.WaitForText(".details", "000500000 estimated")

	browser.Click("#node-s2 .expand")
	browser.Click("#node-s3 .summary")
	for _, expected := range []string{"80%", "another request: CancelRoute from desk-a", "tcp.seq_raw == 2", "00:00:00.000240000"} {
		browser.WaitForText(".details", expected)
	}
	browser.Click("label:has([name=scope])")
	browser.WaitForText(".row-count", "4 of 8 shown")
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
	browser.WaitUntil(`!document.querySelector(".expand")`)
}

func TestReportMarksOpaqueMessagesAndInferredTypes(t *testing.T) {
	answer, _ := tracetest.NewRefusal()
	steps := answer.Traces[0].Steps
	steps[0].TypeConfidence, steps[2].IsOpaque, steps[4].TypeConfidence = 0.6, true, trace.Confident
	browser := openReport(t, answer)
	browser.Click("label:has([value=all])")
	browser.WaitForText("#node-s1 .badge.warning", "type inferred, 60%")
	browser.WaitForText("#node-s3", "opaque")
	browser.WaitUntil(`!/type inferred|opaque/.test(document.querySelector("#node-s5").textContent)`)
	for id, expected := range map[string]string{"s3": "only its direction, size and time", "s5": "No packet names it; 99% likely"} {
		browser.Click("#node-" + id + " .summary")
		browser.WaitForText(".details", expected)
	}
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

	browser.WaitUntil(`document.querySelector(".diagram").scrollWidth <= document.querySelector(".diagram").clientWidth`)
	browser.WaitUntil(`(dispatchEvent(new Event("beforeprint")), document.querySelectorAll(".row").length === 2002)`)
	browser.Evaluate(`dispatchEvent(new Event("afterprint"))`)

	browser.Click("h1")
	browser.Do(chromedp.KeyEvent(kb.Home + kb.ArrowLeft))
	browser.WaitForText(".row-count", "1 of 2,002 shown")
}

func TestReportExplainsTheSelectedStep(t *testing.T) {
	answer, _ := tracetest.NewRefusal()
	current := &answer.Traces[0]
	independent, unanswered := &current.Steps[4], &current.Steps[2]
	independent.Failure = true
	independent.Cause = independent.ID
	independent.CauseConfidence = 0.6
	independent.CauseCandidates = []trace.Candidate{
		{Reference: trace.NewReference(independent), Probability: 0.6},
		{
			Reference:   trace.Reference{Label: trace.Inferred, Type: "Jam", From: "motor", To: "point-17", FromHost: "h", ToHost: "h"},
			Probability: 0.4,
		},
	}
	independent.Delivery, independent.ReceiveTime = trace.NotDelivered, 0
	current.Gaps = append(current.Gaps, trace.Gap{
		ID:     "g3",
		Step:   &independent.ID,
		Reason: trace.NetworkLoss,
		Host:   "ctl-003",
		Start:  tracetest.Start,
	})
	current.Placements = []trace.Placement{{Component: "point-17", Host: "ctl-002", PrimaryHost: "ctl-009", Declared: true}}
	answer.Selected = []trace.Selection{{Trace: current.ID, Steps: []string{independent.ID, unanswered.ID}}}
	answer.Status = trace.Partial
	answer.Missing = []trace.Missing{{
		Host:   "ctl-002",
		Start:  tracetest.Start,
		End:    tracetest.Start + 1,
		Reason: "not_understood",
		Detail: "snaplen 68",
	}}
	browser := openReport(t, answer)
	for selector, expected := range map[string]string{
		"h1": "CauseAudit", "h1 .badge.warning": "60%", ".details": "Cause confidence60%", ".trace-summary .candidate": "40%Jam",
		".reason": "point-17 ran on ctl-002", ".notice summary": "not understood: snaplen 68", "#node-s5": "not delivered",
	} {
		browser.WaitForText(selector, expected)
	}
	browser.WaitUntil(
		`!/tap gap|Missed by/.test(document.querySelector("#node-s5").textContent + document.querySelector(".details").textContent)`)
	browser.SaveScreenshot("candidates")
	browser.Do(chromedp.Focus("header select"), chromedp.KeyEvent(kb.ArrowDown))
	browser.WaitForText("h1", "No reply in the dataReadPoint")
}

func TestReportStatesOneCauseForASharedCall(t *testing.T) {
	browser := openReport(t, tracetest.NewSharedCall())
	browser.WaitForText("h1", "CauseLampFailed")
	browser.WaitForText(".row[aria-selected=true] .badge.cause", "from the shared call")
	browser.WaitForText(".details", "OriginLampFailed (in another trace)")
	browser.WaitForText(".details", "Cause confidence95%")
}

func TestReportOfAPartialAnswerConfirmsNoSuccess(t *testing.T) {
	answer, _ := tracetest.NewRefusal()
	answer.Traces[0].Cause, answer.Selected = nil, nil
	answer.Status, answer.Missing = trace.Partial, []trace.Missing{{Host: "a", Start: tracetest.Start, End: tracetest.Start + 1, Reason: "expired"}}
	openReport(t, answer).WaitForText("h1", "No failure can be confirmed")
}

func TestReportSaysThatTheNetworkLostAReply(t *testing.T) {
	answer, _ := tracetest.NewRefusal()
	steps := answer.Traces[0].Steps
	call, reply := &steps[0], &steps[len(steps)-1]
	call.Failure, call.Outcome, call.Cause = true, trace.Timeout, call.ID
	reply.Delivery, reply.ReceiveTime = trace.NotDelivered, 0
	answer.Selected = []trace.Selection{{Trace: answer.Traces[0].ID, Steps: []string{call.ID}}}
	browser := openReport(t, answer)
	browser.WaitForText("h1", "timed out; the network did not deliver its reply")
	browser.Do(chromedp.Focus("[name=layout]"), chromedp.KeyEvent(kb.ArrowDown))
	browser.WaitForText("#node-s1 text", "reply not delivered")
}

func TestReportCountsTimeFromALostRoot(t *testing.T) {
	answer, _ := tracetest.NewRefusal()
	current := &answer.Traces[0]
	start := current.Steps[0].SendTime - 4e6
	current.Gaps = append(current.Gaps, trace.Gap{ID: "g9", Reason: trace.CaptureLoss, Start: start, End: start + 1})
	current.Steps[0].Parent = new("g9")
	openReport(t, answer).WaitForText("#node-s1 .offset", "4.000")
}

func TestReportControls(t *testing.T) {
	answer, _ := tracetest.NewRefusal()
	browser := openReport(t, answer)
	browser.WaitForText(".details > dl", "Confidence") // of an inferred step
	browser.Click("[name=observed]")
	browser.WaitForText(".details .badges", "observed")
	browser.Click("[name=observed]")
	browser.Do(chromedp.KeyEvent(kb.Tab), chromedp.Focus("[name=scope]"), chromedp.KeyEvent(kb.ArrowRight))
	browser.WaitForText(".row-count", "8 of 8 shown")
}

func TestReportStatesWhatExplainStates(t *testing.T) {
	answer, _ := tracetest.NewRefusal()
	current := &answer.Traces[0]
	call := &current.Steps[2]
	call.Failure, call.Outcome = true, trace.Timeout
	call.OutcomeCandidates = []trace.OutcomeCandidate{{Outcome: trace.Timeout, Confidence: 0.6}, {Outcome: "answered", Confidence: 0.4}}
	call.Blocked = &trace.Blocked{Reason: "zero_window", Host: "ctl-009", Start: call.SendTime}
	unsent := trace.Gap{ID: "g9", Parent: call.Parent, From: call.From, To: call.To, Host: call.FromHost, Start: call.SendTime, End: call.SendTime}
	unsent.Reason, unsent.Type = trace.NotSent, "Unsent"
	unanswered := *call
	unanswered.ID, unanswered.Alternatives = "s9", nil
	current.Gaps, current.Steps = append(current.Gaps, unsent), append(current.Steps, unanswered)
	for index := range current.Steps {
		current.Steps[index].Recovered = current.Steps[index].Failure
	}
	current.Mismatches = []trace.Mismatch{{Host: "ctl-001", Component: "lock-01", Detail: "slower than profiled"}}
	current.UnexplainedDelays = []trace.UnexplainedDelay{{Host: "ctl-001", DurationNS: 80e6, Components: []string{"a", "b"}}}
	browser := openReport(t, answer)
	browser.WaitForText(".summary-text", "lock-01 on ctl-001: slower than profiled")
	browser.WaitForText(".summary-text", "on ctl-001, in any of a, b")
	browser.WaitForText("h1", "Recovered by a retry")
	browser.Click("label:has([value=all])")
	browser.WaitUntil(`!document.querySelector(".row .badge.cause")`)
	browser.WaitForText("#node-g9", "Unsent✕ not sent")
	browser.Click("#node-s9 .summary")
	for _, expected := range []string{"timeout 60%, answered 40%", "Blocked by ctl-009 (zero window)", "No single alternative"} {
		browser.WaitForText(".details", expected)
	}
	browser.Do(chromedp.Focus("[name=layout]"), chromedp.KeyEvent(kb.ArrowDown))
	browser.WaitForText("#node-s9 svg text", "~")
	browser.Click("[name=observed]")
	browser.WaitForText("h1", "Observed steps and gaps only")
	browser.WaitUntil(`!document.querySelector("#node-s9 .badge, #node-g9")`)
	browser.Click("[name=observed]")
	browser.WaitForText("#node-s9", "timeout")
}

func TestReportFindsWordsOfSeveralColumnsInBothDirections(t *testing.T) {
	answer, _ := tracetest.NewRefusal()
	answer.Traces[0].Steps[2].Failure, answer.Traces[0].Steps[2].Outcome = true, trace.Timeout
	browser := openReport(t, answer)
	browser.Type("[type=search]", "timeout lock-01\r")
	browser.WaitForText(".match-rank", "1 of 1")
	browser.Evaluate(`document.querySelector("[type=search]").value = "lock-01"`)
	browser.Evaluate(`document.querySelector("[type=search]").dispatchEvent(new KeyboardEvent("keydown", {key: "Enter", shiftKey: true}))`)
	browser.WaitUntil(`document.querySelector(".row[aria-selected=true]").id === "node-s2"`)
}
