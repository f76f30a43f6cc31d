//go:build linux

package fault

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/nuvola-mesh/nuvola/internal/node"
)

func TestNodeWithoutPeersIsNotReady(t *testing.T) {
	t.Parallel()
	m := createMesh(t, 2)
	m.config.Bootnodes = listBootnodes(m.nodes)
	m.startNodes(m.nodes)
	m.nodes[1].stop()
	if status := m.nodes[0].waitForStatus("has no peers", func(s node.Status) bool { return s.PeerCount == 0 }); status.Ready {
		t.Error("a node without peers is ready")
	}
	m.nodes[1].start()
	m.nodes[0].waitForPeers(1)
}

func TestCopyOfRunningNodeIsNotReady(t *testing.T) {
	t.Parallel()
	m := createMesh(t, 3)
	m.config.Bootnodes = listBootnodes(m.nodes)
	m.startNodes(m.nodes)
	original, clone := m.nodes[0], m.createMember(3)
	for _, name := range []string{"node.key", "node.key.backup"} {
		key, err := os.ReadFile(filepath.Join(original.directory, name))
		requireNoError(t, err)
		requireNoError(t, os.WriteFile(filepath.Join(clone.directory, name), key, 0o600))
	}
	clone.start()
	status := clone.waitForStatus("has found the original", func(s node.Status) bool { return s.DuplicateAddress.IsValid() })
	if status.Ready || !original.readStatus().Ready {
		t.Errorf("ready is %t for the copy and %t for the original", status.Ready, original.readStatus().Ready)
	}
}
