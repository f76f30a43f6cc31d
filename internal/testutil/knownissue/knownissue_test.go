package knownissue

import (
	"strings"
	"testing"
)

func TestFailedAssertionPasses(t *testing.T) {
	for name, assert := range map[string]func(testing.TB){
		"Errorf":  func(t testing.TB) { t.Errorf("count = %d", 1) },
		"Fail":    func(t testing.TB) { t.Fail() },
		"Fatalf":  func(t testing.TB) { t.Fatalf("count = %d", 1) },
		"FailNow": func(t testing.TB) { t.FailNow() },
	} {
		t.Run(name, func(t *testing.T) { ExpectFailure(t, "example", assert) })
	}
}

func TestFatalEndsAssertion(t *testing.T) {
	failures := collectFailures(t, func(t testing.TB) {
		endAssertion := t.Fatal
		endAssertion("first")
		t.Error("second")
	})
	if len(failures) != 1 {
		t.Errorf("failures = %q, expected only the first", failures)
	}
}

func TestPassingAssertionFails(t *testing.T) {
	failures := collectFailures(t, func(t testing.TB) { ExpectFailure(t, "example", func(testing.TB) {}) })
	if len(failures) != 1 || !strings.Contains(failures[0], "example did not show") {
		t.Errorf("failures = %q, expected one that names the issue", failures)
	}
}
