package testutil

import "testing"

func TestExpectFailureInvertsTheResult(t *testing.T) {
	for name, test := range map[string]struct {
		check           func(testing.TB)
		expectedFailure bool
	}{
		"error": {func(t testing.TB) { t.Errorf("wrong answer %d", 1) }, false},
		"fatal": {func(t testing.TB) { t.Fatal("wrong answer"); panic("Fatal returned") }, false},
		"pass":  {func(testing.TB) {}, true},
		"skip":  {func(t testing.TB) { t.Skip("no program") }, true},
	} {
		outer := &failureRecorder{TB: t}
		ExpectFailure(outer, "0.0", test.check)
		if outer.Failed() != test.expectedFailure {
			t.Errorf("%s: the test failed: %t, expected %t", name, outer.Failed(), test.expectedFailure)
		}
	}
}

func TestAllowFailureAcceptsAPass(t *testing.T) {
	if AllowFailure(t, "0.0", func(testing.TB) {}) {
		t.Error("AllowFailure reports a failure of a check that passed")
	}
}
