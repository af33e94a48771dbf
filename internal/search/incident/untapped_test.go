package incident

import (
	"slices"
	"testing"

	"kilntrace/internal/search/index"
)

func TestHostWithoutTapMayFollowOnlyFaultsThatItCanCall(t *testing.T) {
	for name, c := range map[string]struct {
		callerHost, calleeHost string
		callerSign             index.Sign
		callerStart            int64
		expected               string
	}{
		"failing caller":                  {"untapped", "tapped", index.Refusal, 11, "failing untapped at 11: 275, follows 1, confident false"},
		"silent caller":                   {"untapped", "tapped", index.NoReply, 11, "slow untapped at 11: 275, follows 1, confident false"},
		"callee without a tap":            {"untapped", "database", index.Refusal, 9, "failing untapped at 9: 325, follows 1, confident false"},
		"caller with a missing capture":   {"dead", "database", index.Refusal, 9, "failing dead at 9: 325, follows 1, confident false"},
		"fault that the host never calls": {"untapped", "unrelated", index.Refusal, 11, "failing untapped at 11: 275, follows 0, confident true"},
	} {
		witness := "desk"
		if c.callerSign == index.Refusal {
			witness = ""
		}
		symptoms := slices.Concat(
			makeSeries(index.NoReply, c.calleeHost, "a", "callee", 10, 22, 30), makeSeries(c.callerSign, c.callerHost, witness, "caller", c.callerStart, 22, 25),
		)
		site := newMinuteSite(symptoms)
		site.HasTap = func(host string) bool { return host != "untapped" && host != "database" }
		site.MayCall = func(from, to string) bool { return from == c.callerHost && (to == "tapped" || to == "database") }
		actual := describeIncidents(site.groupSymptoms(symptoms))
		expected := []string{"slow " + c.calleeHost + " at 10: 360, follows 0, confident true", c.expected}
		if !slices.Equal(actual, expected) {
			t.Errorf("%s: the incidents are %q, expected %q", name, actual, expected)
		}
	}
}
