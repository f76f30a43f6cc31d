package devnet

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/params"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/internal/history/source/synthetic"
	"github.com/nuvola-mesh/nuvola/internal/jsonrpc/ethjson"
	"github.com/nuvola-mesh/nuvola/internal/node"
	"github.com/nuvola-mesh/nuvola/ledger"
	"github.com/nuvola-mesh/nuvola/network"
)

// The first seedCount bootnodes of a devnet are its seeds too. They have no names, so they are listed by address.
const seedCount = 8

// group is a devnet or fleet whose files exist and which is about to start.
type group struct {
	*settings
	network *network.Config
	// runningPIDs holds the processes that ran before this operation, by name.
	runningPIDs map[string]int
	// initialBlockCount is the source's count of final blocks at the start.
	initialBlockCount uint64
	// hasAddedNodes is true if this operation adds nodes to an existing group.
	hasAddedNodes bool
	// sourceChainConfig is the built-in config of the source's chain, if any.
	sourceChainConfig *params.ChainConfig
	launcher          launcher
}

// prepareGroup creates or updates the files in the locked options.Directory.
func prepareGroup(ctx context.Context, options Options, isStart bool) (*group, error) {
	stored, err := openSettings(options.Directory)
	if err != nil {
		return nil, err
	}
	previousFleet, hasAddedNodes := stored.Options.Fleet, stored.IsCreated && options.NodeCount > stored.Options.NodeCount
	if err := stored.adoptOptions(options); err != nil {
		return nil, err
	}
	g := &group{settings: stored, hasAddedNodes: hasAddedNodes, launcher: launcher{progress: stored.Options.Progress, expectedNodeCount: options.ExpectedNodeCount}}
	if g.runningPIDs, err = FindRunning(options.Directory); err != nil {
		return nil, err
	}
	if err := g.checkRunningProcesses(previousFleet, isStart); err != nil {
		return nil, err
	}
	if options.Fleet != nil {
		err = g.prepareFleet(ctx, isStart)
	} else {
		err = g.prepareDevnet(ctx)
	}
	if err != nil {
		return nil, err
	}
	g.IsCreated = true
	return g, g.save()
}

// checkRunningProcesses refuses, before any file has changed, a command that conflicts with the running processes.
func (g *group) checkRunningProcesses(previousFleet *FleetOptions, isStart bool) error {
	if !g.IsCreated || len(g.runningPIDs) == 0 {
		return nil
	}
	if previousFleet != nil && *previousFleet != *g.Options.Fleet {
		return fmt.Errorf("nodes in %s are already running with another --network, --listen-ip, --advertise-ip or --first-port; "+
			"stop them with the down command, or use another --dir", g.Options.Directory)
	}
	if !isStart || g.Options.NodeCount > len(g.Nodes) {
		return nil
	}
	processes := g.planManifest().Processes
	if slices.ContainsFunc(processes, func(process Process) bool { return g.runningPIDs[process.Name()] == 0 }) {
		return nil
	}
	return fmt.Errorf("all %d processes in %s are already running and have its data directories locked; stop them with the down command",
		len(processes), g.Options.Directory)
}

// adoptOptions completes and checks options, and replaces the stored ones.
func (s *settings) adoptOptions(options Options) error {
	stored := s.Options
	options.NodeCount = cmp.Or(options.NodeCount, stored.NodeCount)
	options.BootnodeCount = cmp.Or(options.BootnodeCount, stored.BootnodeCount)
	if options.MinCap == 0 && options.MaxCap == 0 {
		options.MinCap, options.MaxCap = stored.MinCap, stored.MaxCap
	}
	options.Source = cmp.Or(options.Source, stored.Source)
	options.Source.StartTime = cmp.Or(stored.Source.StartTime, options.Source.StartTime)
	if err := options.applyDefaults(); err != nil {
		return err
	}
	if s.IsCreated {
		if err := options.checkRestart(stored); err != nil {
			return err
		}
	}
	if err := options.Validate(); err != nil {
		return err
	}
	s.Options, s.Executable = options, options.Executable
	s.recordExtraArguments()
	return nil
}

func (g *group) prepareFleet(ctx context.Context, isStart bool) (err error) {
	if g.network, err = network.Load(g.getNetworkFile()); err != nil {
		return err
	}
	if err := g.network.RequireLease(); err != nil {
		fmt.Fprintf(g.Options.Progress, "the nodes will serve no signer lease, because %v\n", err)
	}
	// The file of another network must fail before it is stored.
	if isStart && (!g.IsCreated || g.NetworkID == g.network.ID) {
		g.launcher.failures = &nodeFailures{byName: make(map[string]error)}
	}
	g.NetworkID = g.network.ID
	return g.initNodes(ctx, g.isNodeStopped, g.launcher.failures)
}

func (g *group) prepareDevnet(ctx context.Context) (err error) {
	if err := g.claimDirectory(); err != nil {
		return err
	}
	if err := g.initNodes(ctx, g.isNodeStopped, nil); err != nil {
		return err
	}
	if err := g.prepareSource(ctx); err != nil {
		return err
	}
	if g.IsCreated {
		return g.updateNetworkFile()
	}
	if g.Addresses, err = chooseAddressBlock(serviceSlotCount + g.Options.NodeCount); err != nil {
		return err
	}
	return g.createNetworkFile()
}

func (g *group) isNodeStopped(index int) bool {
	return g.runningPIDs[formatName(RoleNode, index)] == 0
}

// initNodes extends s.Nodes to the node count, and reads or creates the key of
// each selected node. The failure of a node that has no key yet is always fatal.
func (s *settings) initNodes(ctx context.Context, isSelected func(index int) bool, failures *nodeFailures) error {
	for index := len(s.Nodes); index < s.Options.NodeCount; index++ {
		s.Nodes = append(s.Nodes, nodeSettings{CapBytes: s.Options.drawCap(index)})
	}
	return runConcurrently(ctx, len(s.Nodes), func(index int) error {
		if !isSelected(index) {
			return nil
		}
		directory := getDataDirectory(s.Options.Directory, formatName(RoleNode, index))
		publicKey, err := node.InitDataDirectory(directory, s.NetworkID, s.Nodes[index].CapBytes)
		if err == nil {
			s.Nodes[index].PublicKey = ledger.Hash(publicKey)
		} else if s.Nodes[index].PublicKey != (ledger.Hash{}) {
			return failures.isolateError(formatName(RoleNode, index), err)
		}
		return err
	})
}

func (o Options) drawCap(nodeIndex int) int64 {
	random := rand.New(rand.NewPCG(o.Source.Seed, uint64(nodeIndex)))
	return o.MinCap + random.Int64N(o.MaxCap-o.MinCap+1)
}

// prepareSource opens the source once, so that a bad one fails before any
// process starts and the synthetic hash cache is built once, on all cores.
func (g *group) prepareSource(ctx context.Context) (err error) {
	config := &g.Options.Source
	if config.IsSynthetic() {
		config.HashCacheFile, err = filepath.Abs(cmp.Or(config.HashCacheFile, filepath.Join(g.Options.Directory, hashCacheFileName)))
		if err != nil {
			return err
		}
		if !g.IsCreated {
			fmt.Fprintf(g.Options.Progress, "hashing %d synthetic blocks\n", config.BlockCount)
		}
	}
	opened, err := config.Open(ctx)
	if err != nil {
		return err
	}
	defer opened.Close()
	if config.IsSynthetic() {
		config.StartTime = cmp.Or(config.StartTime, time.Now().UTC().Truncate(time.Millisecond))
		g.initialBlockCount, g.sourceChainConfig = config.BlockCount, synthetic.NewChainConfig()
		return nil
	}
	extent, err := opened.GetExtent(ctx)
	if err != nil {
		return err
	}
	_, hashes, err := opened.ReadHashes(ctx, 0, 1)
	if err != nil {
		return fmt.Errorf("read block 0 of the source: %w", err)
	}
	g.initialBlockCount, g.sourceChainConfig = extent.FinalCount, ethjson.FindChainConfig(hashes[0])
	*config, err = config.MakeShareable(filepath.Join(g.Options.Directory, sourceURLFileName))
	return err
}

func (g *group) createNetworkFile() (err error) {
	g.network = &network.Config{
		ID:             g.NetworkID,
		Bootnodes:      g.listIdentities(g.Options.BootnodeCount),
		BlockCountHint: g.initialBlockCount,
		ExpectedSize:   network.MeshSize{NodeCount: g.Options.NodeCount},
		SubnetLimits:   network.GetDefaultSubnetLimits(),
		ChainConfig:    g.Options.ChainConfig,

		TransactionIndex: g.Options.TransactionIndex,
	}
	if g.network.ChainConfig == nil && g.sourceChainConfig != nil {
		if g.network.ChainConfig, err = json.Marshal(g.sourceChainConfig); err != nil {
			return err
		}
	}
	for _, bootnode := range g.network.Bootnodes[:min(seedCount, len(g.network.Bootnodes))] {
		g.network.Seeds = append(g.network.Seeds, bootnode.ConvertToSeed())
	}
	for index := range min(entryNodeCount, g.Options.NodeCount) {
		g.network.EntryURLs = append(g.network.EntryURLs, formatURL(g.Addresses.getAddress(firstEntrySlot+index)))
	}
	signerSet := commitment.SignerSet{Threshold: signerThreshold}
	for index := range signerCount {
		publicKey, err := InitSignerDirectory(getDataDirectory(g.Options.Directory, formatName(RoleSigner, index)))
		if err != nil {
			return err
		}
		signerSet.Keys = append(signerSet.Keys, publicKey)
		g.network.SignerURLs = append(g.network.SignerURLs, formatURL(g.Addresses.getAddress(index)))
	}
	g.network.SignerSets = []commitment.SignerSet{signerSet}
	if g.Options.ConfigureNetwork != nil {
		g.Options.ConfigureNetwork(g.network)
	}
	if err := g.initRoots(); err != nil {
		return err
	}
	return g.network.Save(g.getNetworkFile())
}

// updateNetworkFile rewrites the file only to replace its chain config, or to add root keys.
func (g *group) updateNetworkFile() (err error) {
	if g.network, err = network.Load(g.getNetworkFile()); err != nil {
		return err
	}
	if g.network.ID != g.NetworkID {
		return fmt.Errorf("%s is for network %s, but the devnet's data belongs to network %s", g.getNetworkFile(), g.network.ID, g.NetworkID)
	}
	if g.Options.ChainConfig == nil && !g.Options.ReplacesIndex && g.network.Lease != nil {
		return nil
	}
	if g.Options.ReplacesIndex {
		g.network.TransactionIndex = g.Options.TransactionIndex
	}
	if g.Options.ChainConfig != nil {
		g.network.ChainConfig = g.Options.ChainConfig
	}
	if g.network.Lease == nil {
		if err := g.initRoots(); err != nil {
			return err
		}
	}
	return g.network.Save(g.getNetworkFile())
}
