package devnet

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"net/netip"
	"os"
	"path/filepath"

	"github.com/nuvola-mesh/nuvola/internal/cli/units"
	"github.com/nuvola-mesh/nuvola/internal/history/source/sourceconfig"
	"github.com/nuvola-mesh/nuvola/internal/node"
	"github.com/nuvola-mesh/nuvola/network"
)

// Defaults of Options.
const (
	DefaultNodeCount = 32
	DefaultMinCap    = 100_000_000
	DefaultMaxCap    = 500_000_000
)

const (
	// A threshold of 3 of 4 tolerates one stopped signer.
	signerCount     = 4
	signerThreshold = 3
	// By default one node in nodesPerBootnode is a bootnode. The minimum
	// survives a few failures, and the maximum keeps the network file small.
	nodesPerBootnode        = 4
	minDefaultBootnodeCount = 4
	// MaxDefaultBootnodeCount is the most bootnodes that a network file lists
	// by default. Most fetches start at bootnodes, and 30,000 per second
	// saturate the uplinks of 512; see journal/scale.md.
	MaxDefaultBootnodeCount = 2048
)

// WaitMode says when Up returns.
type WaitMode int

const (
	// WaitUntilSaved returns once the initial blocks are saved, and fails if
	// publishing stalls, for example because the mesh is full.
	WaitUntilSaved WaitMode = iota
	// WaitIndefinitely is WaitUntilSaved, but only reports a stall, so that the
	// user can add nodes or restart a process.
	WaitIndefinitely
	// WaitUntilStarted returns once every process has started.
	WaitUntilStarted
)

// Options describes a devnet or fleet. Zero counts and caps select the defaults.
// The fields with a JSON name are stored, and LoadOptions returns them.
type Options struct {
	Directory string `json:"-"`
	// Executable runs every process. The default is the current executable.
	Executable    string `json:"-"`
	NodeCount     int    `json:"node_count"`
	BootnodeCount int    `json:"bootnode_count"`
	// A new node's cap is drawn uniformly from [MinCap, MaxCap] with Source.Seed.
	MinCap int64               `json:"min_cap"`
	MaxCap int64               `json:"max_cap"`
	Source sourceconfig.Config `json:"source"`
	// UploadLimit is each node's limit in bytes per second; 0 means none.
	UploadLimit int64 `json:"upload_limit"`
	// HasMonitor gives a devnet a monitor, whose requests would distort a measurement of cost.
	HasMonitor bool `json:"has_monitor"`
	// Fleet, if set, makes the group a fleet: only nodes, of an existing network.
	Fleet *FleetOptions `json:"fleet,omitempty"`

	// ExpectedNodeCount, unless it is 0, is the --expected-nodes of the nodes and the bridge that Up starts.
	ExpectedNodeCount int `json:"-"`
	// ChainConfig, if set, is written to the network file.
	ChainConfig json.RawMessage `json:"-"`
	// TransactionIndex is written to a new network file, and to an existing one if ReplacesIndex is true.
	TransactionIndex *network.TransactionIndex `json:"-"`
	ReplacesIndex    bool                      `json:"-"`
	// ConfigureNetwork edits the network file before it is first saved.
	ConfigureNetwork func(*network.Config) `json:"-"`
	// ExtraArguments returns arguments to append to the argv of a process, whose
	// index counts within its role. They are stored, and a restart without this
	// function reuses them. AddNodes gives each node those of node NodeCount.
	ExtraArguments func(role string, index int) []string `json:"-"`
	Wait           WaitMode                              `json:"-"`
	// Progress receives progress lines. It may be nil.
	Progress io.Writer `json:"-"`
}

// FleetOptions describes where a fleet's nodes listen.
type FleetOptions struct {
	NetworkFile string     `json:"network_file"`
	ListenIP    netip.Addr `json:"listen_ip"`
	// AdvertiseIP is optional: the host's public address behind one-to-one NAT.
	AdvertiseIP netip.Addr `json:"advertise_ip"`
	// FirstPort is the port of node 0. Node i listens on FirstPort+i.
	FirstPort uint16 `json:"first_port"`
}

func (o *Options) applyDefaults() (err error) {
	o.NodeCount = cmp.Or(o.NodeCount, DefaultNodeCount)
	o.BootnodeCount = cmp.Or(o.BootnodeCount,
		min(max(minDefaultBootnodeCount, o.NodeCount/nodesPerBootnode), MaxDefaultBootnodeCount, o.NodeCount))
	o.MinCap, o.MaxCap = cmp.Or(o.MinCap, o.MaxCap, DefaultMinCap), cmp.Or(o.MaxCap, o.MinCap, DefaultMaxCap)
	o.Progress = cmp.Or(o.Progress, io.Discard)
	if o.Fleet != nil {
		o.Fleet = new(*o.Fleet)
		if o.Fleet.NetworkFile, err = filepath.Abs(o.Fleet.NetworkFile); err != nil {
			return err
		}
	}
	if o.Executable == "" {
		o.Executable, err = os.Executable()
	} else {
		o.Executable, err = filepath.Abs(o.Executable)
	}
	return err
}

// Validate checks the values that need no I/O. A NodeCount of 0 is invalid here.
func (o Options) Validate() error {
	switch {
	case o.Fleet == nil && o.NodeCount < network.SavedCopies:
		return fmt.Errorf("--nodes is %d, but a devnet needs at least %d nodes, because a block is saved only once that many hold it",
			o.NodeCount, network.SavedCopies)
	case o.NodeCount < 1 || o.NodeCount > maxNodeCount:
		return fmt.Errorf("--nodes is %d, but must be between 1 and %d", o.NodeCount, maxNodeCount)
	case o.BootnodeCount < 0 || o.BootnodeCount > o.NodeCount:
		return fmt.Errorf("--bootnodes is %d, but must be between 1 and --nodes (%d)", o.BootnodeCount, o.NodeCount)
	case o.MinCap < node.MinCap:
		return fmt.Errorf("--cap %s is too small: a node needs at least %s", units.FormatSize(o.MinCap), units.FormatSize(node.MinCap))
	case o.MinCap > o.MaxCap:
		return fmt.Errorf("--cap %s-%s is not a range of sizes", units.FormatSize(o.MinCap), units.FormatSize(o.MaxCap))
	case o.Fleet != nil:
		return o.Fleet.validate(o.NodeCount)
	}
	return o.Source.Validate()
}

func (f FleetOptions) validate(nodeCount int) error {
	switch {
	case !f.ListenIP.IsValid():
		return fmt.Errorf("--listen-ip is required: give the address at which other hosts reach these %d nodes", nodeCount)
	case f.getPublicIP().IsUnspecified():
		return fmt.Errorf("other hosts cannot reach %s: give this host's address as --listen-ip or --advertise-ip", f.getPublicIP())
	case f.FirstPort == 0 || int(f.FirstPort)+nodeCount-1 > math.MaxUint16:
		return fmt.Errorf("--first-port is %d, but must be between 1 and %d for %d nodes", f.FirstPort, math.MaxUint16+1-nodeCount, nodeCount)
	}
	return nil
}

func (f FleetOptions) getPublicIP() netip.Addr { return cmp.Or(f.AdvertiseIP, f.ListenIP) }

// checkRestart refuses changes from the stored options that a restart cannot
// apply, rather than ignoring them.
func (o Options) checkRestart(stored Options) error {
	var conflict error
	switch {
	case (o.Fleet == nil) != (stored.Fleet == nil):
		conflict = fmt.Errorf("a devnet and a fleet cannot share %s", settingsFileName)
	case o.NodeCount < stored.NodeCount:
		conflict = fmt.Errorf("--nodes is %d, but it has %d nodes", o.NodeCount, stored.NodeCount)
	case o.Fleet == nil && o.BootnodeCount != stored.BootnodeCount:
		conflict = fmt.Errorf("--bootnodes is %d, but it has %d", o.BootnodeCount, stored.BootnodeCount)
	case o.NodeCount == stored.NodeCount && (o.MinCap != stored.MinCap || o.MaxCap != stored.MaxCap):
		conflict = fmt.Errorf("a new --cap applies only to added nodes, and --nodes is still %d", o.NodeCount)
	case o.Fleet == nil:
		conflict = o.Source.CheckSameLedger(stored.Source)
	}
	if conflict != nil {
		return fmt.Errorf("cannot restart the network in %s: %w; to create a new network, use another --dir", o.Directory, conflict)
	}
	return nil
}
