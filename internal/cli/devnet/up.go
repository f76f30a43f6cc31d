package devnet

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"os"
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/storage/store"
	"github.com/nuvola-mesh/nuvola/network"
)

// Up creates the devnet or fleet in options.Directory, or starts the stopped
// processes of the one that is there. If it fails or ctx is cancelled, it stops
// every process that it started. Otherwise they outlive the caller and ctx.
// The failure of single nodes of a fleet gives an error too, but the others keep running.
func Up(ctx context.Context, options Options) (manifest *Manifest, err error) {
	err = withGroup(ctx, options, true, func(g *group) error {
		manifest, err = g.start(ctx)
		if err != nil {
			return errors.Join(err, g.launcher.stopChildren())
		}
		return g.launcher.failures.joinErrors(len(g.Nodes))
	})
	return manifest, err
}

// Init creates the devnet or fleet in options.Directory without starting it,
// and returns the identity of each node.
func Init(ctx context.Context, options Options) (identities []network.Bootnode, err error) {
	err = withGroup(ctx, options, false, func(g *group) error {
		identities = g.listIdentities(len(g.Nodes))
		return nil
	})
	return identities, err
}

// withGroup calls use while the group's directory is prepared and locked.
func withGroup(ctx context.Context, options Options, isStart bool, use func(*group) error) error {
	if err := os.MkdirAll(options.Directory, 0o755); err != nil {
		return err
	}
	var err error
	if options.Directory, err = resolveDirectory(options.Directory); err != nil {
		return err
	}
	lock, err := lockDirectory(options.Directory)
	if err != nil {
		return err
	}
	defer lock.Close()
	if err := checkNotMoved(options.Directory); err != nil {
		return err
	}
	prepared, err := prepareGroup(ctx, options, isStart)
	if err != nil {
		return err
	}
	return use(prepared)
}

func (g *group) start(ctx context.Context) (*Manifest, error) {
	if err := g.reassignMetricsAddresses(g.isNodeStopped); err != nil {
		return nil, err
	}
	manifest := g.planManifest()
	manifest.markBootnodes(g.network.Bootnodes)
	stoppedCount := 0
	for index, process := range manifest.Processes {
		if manifest.Processes[index].PID = g.runningPIDs[process.Name()]; manifest.Processes[index].PID == 0 {
			stoppedCount++
		}
	}
	fmt.Fprintf(g.Options.Progress, "starting %d processes in %s\n", stoppedCount, g.Options.Directory)

	// The bridge follows the nodes: it places blocks on the nodes that its crawl finds.
	for _, role := range []string{RoleNode, RoleSigner, RoleRPC, RoleBridge, RoleMonitor} {
		if err := g.launcher.start(ctx, manifest.Processes, role); err != nil {
			return nil, err
		}
		if err := g.waitUntilReady(ctx, manifest.SelectRole(role)); err != nil {
			return nil, err
		}
	}
	if err := manifest.save(g.Options.Directory); err != nil {
		return nil, err
	}
	if g.Options.Fleet != nil {
		return manifest, nil
	}
	if g.Options.Wait != WaitUntilStarted {
		publishingStart := time.Now()
		if err := g.waitUntilSaved(ctx, manifest); err != nil {
			return manifest, err
		}
		if err := g.waitUntilIndexed(ctx, manifest, time.Since(publishingStart)); err != nil {
			return manifest, err
		}
	}
	return manifest, g.renewLease(ctx)
}

// AddNodes adds count empty nodes to the devnet or fleet in directory and returns
// their entries once they have started. Stopped processes stay stopped.
func AddNodes(ctx context.Context, directory string, count int) ([]Process, error) {
	if count < 0 || count > maxNodeCount {
		return nil, fmt.Errorf("count is %d, but must be between 0 and %d", count, maxNodeCount)
	}
	return AddCustomNodes(ctx, directory, make([]NodeTemplate, count))
}

// NodeTemplate describes a node to add. A field that is not set gets its default.
type NodeTemplate struct {
	Key ed25519.PrivateKey
	// Address applies only to a devnet.
	Address netip.AddrPort
}

func (s *settings) appendNode(template NodeTemplate) error {
	directory, capBytes := getDataDirectory(s.Options.Directory, formatName(RoleNode, len(s.Nodes))), s.Options.drawCap(len(s.Nodes))
	s.Nodes = append(s.Nodes, nodeSettings{CapBytes: capBytes, Address: template.Address})
	if template.Key == nil {
		return nil
	}
	return store.CreateWithKey(store.Options{Directory: directory, NetworkID: s.NetworkID, Cap: capBytes}, template.Key)
}

// AddCustomNodes is like AddNodes, with one node for each template.
func AddCustomNodes(ctx context.Context, directory string, templates []NodeTemplate) (added []Process, err error) {
	count := len(templates)
	err = updateManifest(directory, func(directory string, manifest *Manifest, started *launcher) error {
		stored, err := readSettings(directory)
		if err != nil {
			return err
		}
		firstNode, firstProcess := len(stored.Nodes), len(manifest.Processes)
		if firstNode+count > maxNodeCount {
			return fmt.Errorf("count is %d, but must be between 0 and %d", count, maxNodeCount-firstNode)
		}
		stored.Options.NodeCount = firstNode + count
		for _, template := range templates {
			if err := stored.appendNode(template); err != nil {
				return err
			}
		}
		isAdded := func(index int) bool { return index >= firstNode }
		if err := stored.initNodes(ctx, isAdded, nil); err != nil {
			return err
		}
		if err := stored.reassignMetricsAddresses(isAdded); err != nil {
			return err
		}
		if err := stored.save(); err != nil {
			return err
		}
		for index := firstNode; index < len(stored.Nodes); index++ {
			manifest.Processes = append(manifest.Processes, stored.planNode(index))
		}
		added = manifest.Processes[firstProcess:]
		return started.start(ctx, added, RoleNode)
	})
	return added, err
}

// RestartProcess runs the argv of the stopped process at index in the manifest,
// and returns its updated entry without waiting until it is ready. A process
// that has just been signalled gets terminateTimeout to exit.
func RestartProcess(directory string, index int) (restarted Process, err error) {
	err = updateManifest(directory, func(directory string, manifest *Manifest, started *launcher) error {
		if index < 0 || index >= len(manifest.Processes) {
			return fmt.Errorf("index is %d, but the manifest in %s has %d processes", index, directory, len(manifest.Processes))
		}
		entries := manifest.Processes[index : index+1]
		if err := waitUntilStopped(directory, entries[0]); err != nil {
			return err
		}
		entries[0].PID = 0
		err := started.start(context.Background(), entries, entries[0].Role)
		restarted = entries[0]
		return err
	})
	return restarted, err
}

// RestartNodes is like RestartProcess for all nodes with the given names, which it starts concurrently.
func RestartNodes(directory string, names []string) error {
	return updateManifest(directory, func(directory string, manifest *Manifest, started *launcher) error {
		for index, entry := range manifest.Processes {
			if slices.Contains(names, entry.Name()) {
				if err := waitUntilStopped(directory, entry); err != nil {
					return err
				}
				manifest.Processes[index].PID = 0
			}
		}
		return started.start(context.Background(), manifest.Processes, RoleNode)
	})
}

// updateManifest saves the changes that update makes to the manifest. Concurrent
// calls wait for each other.
func updateManifest(directory string, update func(directory string, manifest *Manifest, started *launcher) error) error {
	directory, err := resolveDirectory(directory)
	if err != nil {
		return err
	}
	lock := createLock(directory)
	if err := lock.Lock(); err != nil {
		return err
	}
	defer lock.Close()
	manifest, err := LoadManifest(directory)
	if err != nil {
		return err
	}
	started := &launcher{progress: io.Discard}
	if err = update(directory, manifest, started); err == nil {
		err = manifest.save(directory)
	}
	if err != nil {
		return errors.Join(err, started.stopChildren())
	}
	return nil
}
