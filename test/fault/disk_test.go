//go:build linux

package fault

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/nuvola-mesh/nuvola/internal/node"
)

func TestWriteFaultAppearsInStatusAndMetrics(t *testing.T) {
	t.Parallel()
	const series = `nuvola_write_fault{reason="io"}`
	m := createMesh(t, 2)
	m.start(m.nodes)
	broken, path := m.nodes[0], filepath.Join(m.nodes[0].directory, "records")
	requireNoError(t, os.Remove(path))
	requireNoError(t, os.WriteFile(path, nil, 0o600))
	if m.openPeer().offerItem(broken, m.signState(m.readHashes(1)), m.buildItem(0)) {
		t.Fatal("the node confirmed a record that it cannot write")
	}
	status := broken.waitForStatus("has a write fault", func(status node.Status) bool { return status.WriteFault != nil })
	if value := broken.readMetric(series); status.Ready || !strings.Contains(status.WriteFault.Error, syscall.ENOTDIR.Error()) || value != 1 {
		t.Errorf("got ready=%t, fault %+v and %s=%g, expected false, the cause and 1", status.Ready, status.WriteFault, series, value)
	}
}
