// Package knownissue marks the test of an open bug as an expected failure.
package knownissue

import (
	"fmt"
	"runtime"
	"strings"
	"sync"
	"testing"
)

// ExpectFailure runs assert, which asserts the behavior that the open bug with
// the ID issueID violates. The test passes if assert reports a failure to the
// testing.TB that it receives, and fails if it reports none. Set-up belongs
// before the call, where its failure fails the test. A panic is not recovered.
func ExpectFailure(t testing.TB, issueID string, assert func(t testing.TB)) {
	t.Helper()
	if failures := collectFailures(t, assert); len(failures) > 0 {
		t.Logf("known issue %s: %s", issueID, strings.Join(failures, "; "))
		return
	}
	t.Errorf("known issue %s did not show: if it is fixed, remove ExpectFailure and its entry in docs/known-issues.md", issueID)
}

// collectFailures runs assert on a goroutine of its own, which FailNow may end.
func collectFailures(t testing.TB, assert func(t testing.TB)) []string {
	recorder := &failureRecorder{TB: t}
	var group sync.WaitGroup
	group.Go(func() { assert(recorder) })
	group.Wait()
	return recorder.getFailures()
}

// failureRecorder is a testing.TB that records failures instead of reporting them.
type failureRecorder struct {
	testing.TB
	mutex    sync.Mutex
	failures []string
}

func (r *failureRecorder) getFailures() []string {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.failures
}

func (r *failureRecorder) Error(args ...any) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.failures = append(r.failures, fmt.Sprint(args...))
}

func (r *failureRecorder) Fatal(args ...any) {
	r.Error(args...)
	runtime.Goexit()
}

func (r *failureRecorder) Errorf(format string, args ...any) { r.Error(fmt.Sprintf(format, args...)) }
func (r *failureRecorder) Fatalf(format string, args ...any) { r.Fatal(fmt.Sprintf(format, args...)) }
func (r *failureRecorder) Fail()                             { r.Error("Fail was called") }
func (r *failureRecorder) FailNow()                          { r.Fatal("FailNow was called") }
func (r *failureRecorder) Failed() bool                      { return len(r.getFailures()) > 0 }
