//go:build unix

// Package packaging tests the release scripts, the systemd unit and the alert rules.
package packaging

import (
	"debug/buildinfo"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	// This import makes "go test" discard cached results when the executable's dependencies change.
	_ "github.com/nuvola-mesh/nuvola/internal/cli"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testfixture"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
	"github.com/nuvola-mesh/nuvola/test/harness"
)

const rootDirectory = "../.."

func TestMain(m *testing.M) { harness.RunTests(m, 1) }

// listFiles also makes "go test" discard cached results when the files change.
func listFiles(t *testing.T, directory string) (paths []string) {
	testmesh.RequireNoError(t, filepath.WalkDir(directory, func(path string, _ fs.DirEntry, err error) error {
		paths = append(paths, path)
		return err
	}))
	return paths
}

func runInRoot(t *testing.T, expectedExitCode int, argv ...string) string {
	t.Helper()
	for _, input := range []string{"CHANGELOG.md", "Makefile", "README.md", "docs", "journal", "packaging", "scripts", "test/packaging"} {
		listFiles(t, filepath.Join(rootDirectory, input))
	}
	command := exec.Command(argv[0], argv[1:]...)
	command.Dir = rootDirectory
	output, err := command.CombinedOutput()
	if command.ProcessState.ExitCode() != expectedExitCode {
		t.Fatalf("%v: got error %v, expected exit code %d:\n%s", argv, err, expectedExitCode, output)
	}
	return string(output)
}

func TestReleaseHasNoticeOfEveryLinkedModule(t *testing.T) {
	directory := t.TempDir()
	runInRoot(t, 0, "scripts/copy-licenses.sh", "./cmd/nuvola", directory)
	info, err := buildinfo.ReadFile(harness.BuildExecutable(t, "nuvola"))
	testmesh.RequireNoError(t, err)
	patterns := []string{"go/LICENSE", "github.com/ethereum/go-ethereum/COPYING.LESSER", "github.com/klauspost/compress/zstd/internal/xxhash/LICENSE.txt"}
	for _, module := range info.Deps {
		patterns = append(patterns, module.Path+"/[LlC][IiO][CcP]*")
	}
	for _, pattern := range patterns {
		if matches, _ := fs.Glob(os.DirFS(directory), pattern); len(matches) == 0 {
			t.Errorf("no notice matches %s", pattern)
		}
	}
}

func TestReleaseManualHasNoBrokenLink(t *testing.T) {
	directory := t.TempDir()
	runInRoot(t, 0, "scripts/copy-manual.sh", directory)
	relativeLink, linkCount := regexp.MustCompile(`\]\(([^)#: ]+)[)#]`), 0
	for _, path := range listFiles(t, directory) {
		if filepath.Ext(path) != ".md" {
			continue
		}
		text, err := os.ReadFile(path)
		testmesh.RequireNoError(t, err)
		for _, link := range relativeLink.FindAllStringSubmatch(string(text), -1) {
			linkCount++
			if _, err := os.Stat(filepath.Join(filepath.Dir(path), link[1])); err != nil {
				t.Errorf("%s links to %s, which scripts/copy-manual.sh does not copy", strings.TrimPrefix(path, directory), link[1])
			}
		}
	}
	if linkCount == 0 {
		t.Error("found no link")
	}
}

func TestAlertsCoverDeadProcesses(t *testing.T) {
	runInRoot(t, 0, testfixture.FindProgram(t, "promtool"), "test", "rules", "test/packaging/testdata/alerts_test.yml")
}

// A Go panic exits with the code of a usage error, so no code may prevent a restart.
func TestUnitRestartsAfterEveryExit(t *testing.T) {
	unit, err := os.ReadFile(filepath.Join(rootDirectory, "packaging/nuvola-node.service"))
	testmesh.RequireNoError(t, err)
	if text := string(unit); !strings.Contains(text, "\nRestart=always\n") || strings.Contains(text, "\nRestartPreventExitStatus") {
		t.Errorf("expected Restart=always and no RestartPreventExitStatus in:\n%s", text)
	}
}

func TestMakeTestListsSkippedTestsAndKeepsExitCode(t *testing.T) {
	directory := t.TempDir()
	for name, text := range map[string]string{
		"sample_test.go":  `package sample; import "testing"; func TestSample(t *testing.T) { t.Skip("no geth") }; func TestPasses(*testing.T) {}`,
		"sample.test.mjs": `import { test } from 'node:test'; test('sample', { skip: 'no data' }); test('fails', () => { throw new Error(); });`,
		// These rules replace the real test suites.
		"Makefile": "include Makefile\ninstall-tools install-js:\n\t@:\ntest-go:\n\t$(GO_TEST) $(SAMPLES)/sample_test.go\n" +
			"test-js:\n\t" + testfixture.FindProgram(t, "node") + " --test --test-reporter=spec $(SAMPLES)/sample.test.mjs\n",
	} {
		testmesh.RequireNoError(t, os.WriteFile(filepath.Join(directory, name), []byte(text), 0o644))
	}
	t.Setenv("MAKEFLAGS", "")
	output := runInRoot(t, 2, "make", "test", "MAKE=make -f "+directory+"/Makefile", "SAMPLES="+directory,
		"TOOL_DIRECTORY="+filepath.Dir(testfixture.FindProgram(t, "gotestsum")))
	if expected := `Skipped tests: 2\n.*TestSample.*\n.*no geth\nsdk/js sample .*no data\n`; !regexp.MustCompile(expected).MatchString(output) {
		t.Errorf("expected %q in:\n%s", expected, output)
	}
}

func TestAlertsCoverMonitor(t *testing.T) {
	runInRoot(t, 0, testfixture.FindProgram(t, "promtool"), "test", "rules", "test/packaging/testdata/monitor_alerts_test.yml")
}
