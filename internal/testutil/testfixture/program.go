package testfixture

import (
	"os"
	"os/exec"
	"testing"
)

// FindProgram returns the path of a program that "make test" installs. If it is
// not on PATH, the test is skipped, or fails if CI is "true".
func FindProgram(t testing.TB, name string) string {
	t.Helper()
	path, err := exec.LookPath(name)
	if err != nil {
		stopTest := t.Skipf
		if os.Getenv("CI") == "true" {
			stopTest = t.Fatalf
		}
		stopTest("%s is not on PATH; see scripts/install-test-tools.sh", name)
	}
	return path
}
