//go:build unix

package test

import (
	"path/filepath"
	"reflect"
	"strings"
	"syscall"
	"testing"

	"github.com/nuvola-mesh/nuvola/internal/history/era"
	"github.com/nuvola-mesh/nuvola/internal/history/era/eratest"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testfixture"
	"github.com/nuvola-mesh/nuvola/test/harness"
)

func formatExportArguments(mesh *harness.Devnet, blocks, format, directory string) []string {
	return []string{"export", "--network", mesh.NetworkFile, "--range", blocks, "--format", format, "--output-dir", directory}
}

func assertEqualArchives(t *testing.T, path, expectedPath string) {
	t.Helper()
	summary, blocks := eratest.ReadArchive(t, path)
	expectedSummary, expectedBlocks := eratest.ReadArchive(t, expectedPath)
	if !reflect.DeepEqual(summary, expectedSummary) || !reflect.DeepEqual(blocks, expectedBlocks) {
		t.Errorf("%s differs from %s; got accumulator root %s, expected %s", path, expectedPath, summary.Accumulator, expectedSummary.Accumulator)
	}
}

func TestExportMainnetEpochs(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("publishes 262,144 records")
	}
	originals, err := era.ListFiles(testfixture.GetPath(t, "era1"))
	requireNoError(t, err)
	mesh := harness.StartDevnet(t, "--nodes", "16", "--cap", "500MB", "--source", "era:"+filepath.Dir(originals[0]))

	t.Run("era1 resumes after SIGKILL", func(t *testing.T) {
		directory := t.TempDir()
		arguments := formatExportArguments(mesh, "0-16383", "era1", directory)
		interrupted := harness.Start(t, arguments...)
		waitForFile(t, filepath.Join(directory, filepath.Base(originals[0])))
		interrupted.Signal(syscall.SIGKILL)
		interrupted.Wait(t)
		if progress := harness.MustRun(t, arguments...).Stderr; !strings.Contains(progress, "kept "+filepath.Base(originals[0])) {
			t.Errorf("the first archive was not reused:\n%s", progress)
		}
		for _, original := range originals {
			assertEqualArchives(t, filepath.Join(directory, filepath.Base(original)), original)
		}
	})
	t.Run("ere from the middle of an epoch", func(t *testing.T) {
		result := harness.MustRun(t, formatExportArguments(mesh, "9000-16383", "ere", t.TempDir())...)
		assertEqualArchives(t, strings.TrimSpace(result.Stdout), originals[1])
	})
	t.Run("range beyond the finalized blocks", func(t *testing.T) {
		assertFailure(t, harness.Run(t, formatExportArguments(mesh, "0-16384", "ere", t.TempDir())...), 3, "below 16384 are finalized")
	})
}

func TestExportedArchiveSeedsAnotherMesh(t *testing.T) {
	t.Parallel()
	first, directory := harness.StartDevnet(t, formatStaticFlags(16, 300)...), t.TempDir()
	harness.MustRun(t, formatExportArguments(first, "0-299", "ere", directory)...)
	second := harness.StartDevnet(t, "--nodes", "16", "--source", "era:"+directory)
	assertAllSaved(t, second.NetworkFile, 300)
	assertRetrievable(t, second.NetworkFile, openDevnetSource(t, first), 299)
}
