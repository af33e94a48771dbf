package kilnsim

import "testing"

// The history spans two iterations of the loop, so a counter that does not continue shows as a violation.
// The replay runs in real time, so the test is not parallel with the processor-bound accuracy tests.
func TestQueriesOfReplayedHistory(t *testing.T) {
	output := runKilnsim(t, "bench", "replay", "--hosts", "6", "--host-rate", "1500", "--duration", "5s", "--profile-messages", "20000",
		"--history", "10s", "--query-duration", "1s", "--query-rate", "5", "--window-interval", "2s",
		"--oversized-interval", "2s", "--report-interval", "2s")
	requirePatterns(t, output, `[1-9]\d* failure queries \(0 partial, 0 refused, 0 failed\)`, `[1-9]\d* freshness queries \(0 partial`,
		`[1-9] window queries \(0 partial`, `stated-cause +[1-9]`, `idle phase, \d+ s: collectors used \d`,
		`all copies: [1-9]\d+\.\d stored`,
		"through the busiest host, ctl-", `[1-9] oversized queries`, `(?m)^\d\d:\d\d:\d[02468] +[1-9]`, `capture files: 100.00% \([1-9]`,
		"violations: 0")
}
