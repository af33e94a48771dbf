package testutil

import (
	"fmt"
	"runtime"
	"strings"
	"sync"
	"testing"
)

// ExpectFailure runs check, which shows an open bug of docs/known-issues.md. It fails t if check passes, so that a
// fix also removes the mark and the entry. Set-up belongs outside check, where its errors still fail t.
func ExpectFailure(t testing.TB, bug string, check func(t testing.TB)) {
	t.Helper()
	if !AllowFailure(t, bug, check) {
		t.Errorf("known issue %s no longer shows; remove ExpectFailure and its entry in docs/known-issues.md", bug)
	}
}

// AllowFailure is ExpectFailure for a race: check may also pass. It reports whether check failed.
func AllowFailure(t testing.TB, bug string, check func(t testing.TB)) bool {
	t.Helper()
	recorder := &failureRecorder{TB: t}
	var group sync.WaitGroup
	group.Go(func() { check(recorder) })
	group.Wait()
	if recorder.Failed() {
		t.Logf("expected failure of known issue %s: %s", bug, strings.Join(recorder.messages, "\n"))
	}
	return recorder.Failed()
}

// failureRecorder keeps failures from the test that it embeds.
type failureRecorder struct {
	testing.TB
	mutex    sync.Mutex
	messages []string
}

func (r *failureRecorder) Error(arguments ...any) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.messages = append(r.messages, fmt.Sprint(arguments...))
}

func (r *failureRecorder) Failed() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return len(r.messages) > 0
}

func (r *failureRecorder) Errorf(format string, arguments ...any) {
	r.Error(fmt.Sprintf(format, arguments...))
}

func (r *failureRecorder) Fatal(arguments ...any) {
	r.Error(arguments...)
	runtime.Goexit()
}

func (r *failureRecorder) Fatalf(format string, arguments ...any) {
	r.Fatal(fmt.Sprintf(format, arguments...))
}

func (r *failureRecorder) Fail() { r.Error("Fail was called") }

func (r *failureRecorder) FailNow() { r.Fatal("FailNow was called") }

// Skip is a failure of the embedded test, since a skipped check shows nothing.
func (r *failureRecorder) Skip(arguments ...any) {
	r.TB.Errorf("the check of a known issue was skipped: %s", fmt.Sprint(arguments...))
	runtime.Goexit()
}

func (r *failureRecorder) Skipf(format string, arguments ...any) {
	r.Skip(fmt.Sprintf(format, arguments...))
}

func (r *failureRecorder) SkipNow() { r.Skip("SkipNow was called") }
