//go:build linux

package fault

import (
	"crypto/ed25519"
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/cli/devnet"
	"github.com/nuvola-mesh/nuvola/internal/cli/units"
	"github.com/nuvola-mesh/nuvola/internal/lab/byzantine"
	"github.com/nuvola-mesh/nuvola/internal/lab/disks"
	"github.com/nuvola-mesh/nuvola/internal/node"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/test/harness"
)

// member is one node of a mesh. Changes of its fields apply at its next start.
type member struct {
	wire.Contact
	t         *testing.T
	mesh      *mesh
	directory string
	capBytes  int64
	behavior  byzantine.Behavior
	flags     []string
	// process is nil while the node is stopped.
	process *harness.Command
}

func (m *mesh) createMember(index int) *member {
	n := &member{t: m.t, mesh: m, directory: filepath.Join(m.directory, fmt.Sprint("node-", index)), capBytes: defaultCap}
	key, err := node.InitDataDirectory(n.directory, m.config.ID, n.capBytes)
	requireNoError(m.t, err)
	n.Contact = wire.NewContact([ed25519.PublicKeySize]byte(key), m.getAddress(index+1, 1))
	return n
}

// startCommand starts the node or the drain command on the node's directory.
func (n *member) startCommand(name string, capBytes int64) *harness.Command {
	arguments := append([]string{"--data-dir", n.directory, "--cap", units.FormatSize(capBytes), "--listen", n.Address.String()}, n.flags...)
	if n.behavior != byzantine.Honest {
		arguments = append(arguments, "--"+byzantine.BehaviorFlag, string(n.behavior))
	}
	if name == "drain" {
		return harness.Start(n.t, append([]string{name, "--network", n.mesh.getNetworkFile()}, arguments...)...)
	}
	return n.mesh.startCommand(name, append(arguments, "--nat", "none")...)
}

func (n *member) start() {
	process := n.startCommand("node", n.capBytes)
	n.process = process
	n.t.Cleanup(func() {
		if n.process == process && process.HasExited() {
			n.t.Errorf("node %v has crashed:\n%s", n.Contact, process.Wait(n.t).Stderr)
		}
	})
}

// stop stops the node and returns its log.
func (n *member) stop() string {
	n.t.Helper()
	process := n.process
	n.process = nil
	process.Signal(syscall.SIGTERM)
	return n.mesh.waitForExit(process, 0)
}

func (n *member) waitForStatus(description string, matches func(node.Status) bool) (status node.Status) {
	n.t.Helper()
	harness.WaitUntil(n.t, fmt.Sprintf("node %v %s", n.Contact, description), func() bool {
		if n.process.HasExited() {
			n.t.FailNow() // The cleanup reports the log.
		}
		return devnet.FetchStatus(n.t.Context(), "http://"+n.Address.String()+"/status", &status) == nil && matches(status)
	})
	return status
}

func (n *member) readStatus() node.Status {
	return n.waitForStatus("answers", func(node.Status) bool { return true })
}

func (n *member) waitForPeers(peerCount int) {
	n.t.Helper()
	n.waitForStatus(fmt.Sprintf("is ready and has %d peers", peerCount), func(s node.Status) bool { return s.Ready && s.PeerCount >= peerCount })
}

// readMetric returns the value of a series, such as name{label="value"}.
func (n *member) readMetric(series string) (value float64) {
	n.t.Helper()
	response, err := http.Get("http://" + n.Address.String() + "/metrics")
	requireNoError(n.t, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	requireNoError(n.t, err)
	_, rest, _ := strings.Cut(string(text), "\n"+series+" ")
	if _, err := fmt.Sscan(rest, &value); err != nil {
		n.t.Fatalf("series %s: %v", series, err)
	}
	return value
}

func sumMetric(nodes []*member, series string) (sum float64) {
	for _, n := range nodes {
		sum += n.readMetric(series)
	}
	return sum
}

// listDisk also requires that the directory is within the cap.
func (n *member) listDisk() disks.Listing {
	n.t.Helper()
	listing, err := disks.ListDirectory(n.directory, true)
	requireNoError(n.t, err)
	if listing.AllocatedBytes > n.capBytes {
		n.t.Fatalf("the directory has %d bytes, expected at most the cap of %d", listing.AllocatedBytes, n.capBytes)
	}
	return listing
}

func (n *member) hasRecord(id content.ID) bool {
	listing, err := disks.ListDirectory(n.directory, false)
	requireNoError(n.t, err)
	return slices.ContainsFunc(listing.Records, func(stored disks.Record) bool { return stored.ID == id })
}
