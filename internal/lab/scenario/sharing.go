package scenario

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shirou/gopsutil/v4/process"
	"github.com/spf13/pflag"
	"golang.org/x/sync/errgroup"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/cli/devnet"
	"github.com/nuvola-mesh/nuvola/internal/lab/history"
	"github.com/nuvola-mesh/nuvola/internal/lab/kernelnet"
	"github.com/nuvola-mesh/nuvola/internal/lab/link"
	"github.com/nuvola-mesh/nuvola/internal/lab/oracle"
	"github.com/nuvola-mesh/nuvola/internal/lab/workload"
	"github.com/nuvola-mesh/nuvola/internal/node"
	"github.com/nuvola-mesh/nuvola/internal/testutil/netsim"
	"github.com/nuvola-mesh/nuvola/network"
)

const (
	// The other flow runs alone for headStart. Its share counts from headStart after the mesh has joined it.
	headStart = 5 * time.Second
	// minFlowPercent is a third of the link.
	minFlowPercent = 33
	// saturatingClientCount clients, each with one fetch at a time, ask a node for more than its uplink carries.
	saturatingClientCount = 8
	queueSampleInterval   = 20 * time.Millisecond
)

// otherFlows are the algorithms of the TCP flow beside the mesh. "" is no flow.
var otherFlows = []string{"", "cubic", "bbr"}

func newSharingScenario() Scenario {
	var links linkList
	return Scenario{
		Name:    "sharing",
		Summary: "A range download beside a TCP download, and a saturated node beside its owner's TCP upload",
		SetDefaults: func(o *Options) {
			setTestbedDefaults(o)
			// Each of 16 nodes holds every block.
			o.NodeCount, o.Source.BlockCount, o.Source.BlockSize, o.Duration = 16, 256, 200_000, 15*time.Second
		},
		AddFlags: func(flags *pflag.FlagSet) { links.addFlag(flags) },
		Script: func(h *Harness) {
			h.WaitUntilPublished()
			path := h.Options.Link.GetPath()
			h.measureRanges(listSharedLinks(links.orGrid(path, []int64{2, 8, 50}, 0)))
			h.measureNodes(listSharedLinks(linkList{}.orGrid(path, []int64{5, 20}, 0)))
			h.StartLoad(WithMix(func(m *workload.Mix) { m.Duration = testbedLoadDuration }))
		},
	}
}

// sharedLink is a link that the mesh and a TCP flow use in the same direction.
type sharedLink struct {
	kernelnet.Attachment
	config    netsim.Config
	algorithm string
	isUpload  bool

	// flowPercent is the flow's goodput, and meshPercent the mesh's verified bytes, relative to the link's rate.
	flowPercent, meshPercent float64
	queueMs                  history.Quantiles
	flowBytes, meshBytes     byteCounter
}

type byteCounter struct{ atomic.Uint64 }

func (c *byteCounter) Write(data []byte) (int, error) {
	c.Add(uint64(len(data)))
	return len(data), nil
}

func listSharedLinks(configs []netsim.Config) (links []*sharedLink) {
	for _, config := range configs {
		for _, algorithm := range otherFlows {
			links = append(links, &sharedLink{Attachment: newAttachment(config), config: config, algorithm: algorithm})
		}
	}
	return links
}

func (h *Harness) measureRanges(links []*sharedLink) {
	h.measureSharedLinks("range download", links, func(ctx context.Context, index int) error {
		wallet, err := h.newMeshClient(links[index].Attachment)
		if err != nil {
			return err
		}
		defer wallet.Close()
		for ctx.Err() == nil {
			for piece, err := range wallet.FetchRange(ctx, content.KindBlock, h.BlockCount/2, h.BlockCount-1) {
				if err == nil {
					links[index].meshBytes.Add(oracle.CountBytes(piece.Block))
				}
			}
		}
		return nil
	})
}

// measureNodes moves one node for each link into this process, where a TCP flow can share its link.
func (h *Harness) measureNodes(links []*sharedLink) {
	nodes := h.ListLive(devnet.RoleNode)
	if len(nodes) <= len(links) || len(nodes) > h.TargetCopies {
		h.cancel(fmt.Errorf("--nodes is %d, but must be between %d and %d", len(nodes), len(links)+1, h.TargetCopies))
		return
	}
	nodes = nodes[len(nodes)-len(links):]
	identities := make([]network.Bootnode, len(nodes))
	for index, moved := range nodes {
		links[index].isUpload = true
		h.RunStep("identify "+moved.Name(), func(ctx context.Context) (err error) {
			identities[index], err = fetchIdentity(ctx, moved)
			return err
		})
	}
	h.KillProcesses(nodes)
	h.WaitUntil(startTimeout, func() (bool, string) {
		return !slices.ContainsFunc(nodes, func(p *Process) bool { exists, _ := process.PidExists(int32(p.PID)); return exists }), "moving the nodes"
	})
	nodeContext, stopNodes := context.WithCancel(h.ctx)
	var running sync.WaitGroup
	for index, moved := range nodes {
		running.Go(func() {
			h.RunStep("run "+moved.Name(), func(context.Context) error { return h.runNode(nodeContext, moved, links[index].Link) })
		})
	}
	h.measureSharedLinks("node", links, func(ctx context.Context, index int) error {
		return h.saturateNode(ctx, identities[index], &links[index].meshBytes)
	})
	stopNodes()
	running.Wait()
	h.Sleep(2 * link.LingerTime) // The links keep the ports of the nodes for half of that.
	h.RestartProcesses(nodes)
}

// runNode runs a node with default flags until ctx ends.
func (h *Harness) runNode(ctx context.Context, p *Process, nodeLink *link.Link) error {
	config, err := network.Load(h.networkFile)
	if err != nil {
		return err
	}
	return node.Run(ctx, node.Config{
		Network: config, DataDirectory: p.DataDirectory, Cap: p.CapBytes, Listen: netip.MustParseAddrPort(p.Address),
		Logger: slog.New(slog.DiscardHandler), WrapSocket: nodeLink.WrapSocket,
	})
}

// saturateNode fetches random blocks with clients that can reach no node but target.
func (h *Harness) saturateNode(ctx context.Context, target network.Bootnode, verifiedBytes *byteCounter) error {
	config, err := network.Load(h.networkFile)
	if err != nil {
		return err
	}
	config.Bootnodes, config.Seeds, config.EntryURLs = []network.Bootnode{target}, nil, nil
	var others []netip.AddrPort
	for _, other := range h.selectProcesses(func(p *Process) bool { return p.Address != target.Address.String() }) {
		others = append(others, netip.MustParseAddrPort(other.Address))
	}
	var firewall link.Filter
	firewall.SetPartition(link.Partition{DropTo: others})
	path := newAttachment(h.Options.Link.GetPath()).Link
	options := client.Options{WrapSocket: func(socket client.Socket) client.Socket { return firewall.WrapSocket(path.WrapSocket(socket)) }}
	var clients errgroup.Group
	for range saturatingClientCount {
		clients.Go(func() error {
			wallet, err := client.New(config, options)
			if err != nil {
				return err
			}
			for ctx.Err() == nil {
				if piece, err := wallet.Fetch(ctx, content.KindBlock, content.ByNumber(rand.Uint64N(h.BlockCount))); err == nil {
					verifiedBytes.Add(oracle.CountBytes(piece.Block))
				}
			}
			return wallet.Close()
		})
	}
	return clients.Wait()
}

// measureSharedLinks measures all links at once, while runMesh loads the one with the given index.
func (h *Harness) measureSharedLinks(subject string, links []*sharedLink, runMesh func(ctx context.Context, index int) error) {
	h.Logf("measuring a %s on %d links", subject, len(links))
	h.RunStep("measure a "+subject, func(ctx context.Context) error {
		group, ctx := errgroup.WithContext(ctx)
		for index, shared := range links {
			meshContext, stopMesh := context.WithCancel(ctx)
			group.Go(func() error {
				timing.Sleep(meshContext, headStart)
				return runMesh(meshContext, index)
			})
			group.Go(func() error {
				defer stopMesh()
				return shared.measureShares(ctx, h.Options.Duration)
			})
		}
		return group.Wait()
	})
	table, flowPercent, queueMs := Table{{subject + " on link", "other flow", "its % of the link", "mesh %", "queue p50 ms", "p99 ms"}}, math.Inf(1), 0.0
	for _, shared := range links {
		table.AddRow("%s\t%s\t%.0f\t%.0f\t%.0f\t%.0f", h.formatClientLink(shared.config), cmp.Or(shared.algorithm, "none"),
			shared.flowPercent, shared.meshPercent, shared.queueMs.P50, shared.queueMs.P99)
		if shared.algorithm == "" {
			queueMs = max(queueMs, float64(shared.queueMs.P50))
		} else {
			flowPercent = min(flowPercent, shared.flowPercent)
		}
	}
	h.ReportTable(table)
	h.Require("% of the link that TCP keeps beside a "+subject+", worst link", flowPercent, AtLeast(minFlowPercent))
	h.Report("median queueing ms that a "+subject+" adds, worst link", queueMs)
}

func (s *sharedLink) measureShares(ctx context.Context, duration time.Duration) error {
	if s.algorithm != "" {
		tcpNetwork, err := kernelnet.New(kernelnet.Config{MTU: s.config.MTU, CongestionControl: s.algorithm})
		if err != nil {
			return err
		}
		defer tcpNetwork.Close()
		stopFlow, err := s.startFlow(ctx, tcpNetwork)
		if err != nil {
			return err
		}
		defer stopFlow()
	}
	timing.Sleep(ctx, 2*headStart)
	s.flowBytes.Store(0)
	s.meshBytes.Store(0)
	rate, startedAt := s.config.Downlink, time.Now()
	var delays []float64
	for time.Since(startedAt) < duration && timing.Sleep(ctx, queueSampleInterval) {
		uplinkDelay, delay := s.Link.GetQueueDelays()
		if s.isUpload {
			rate, delay = s.config.Uplink, uplinkDelay
		}
		delays = append(delays, workload.ToMilliseconds(delay))
	}
	bytesPerPercent := float64(rate) * time.Since(startedAt).Seconds() / 100
	s.flowPercent, s.meshPercent = float64(s.flowBytes.Load())/bytesPerPercent, float64(s.meshBytes.Load())/bytesPerPercent
	s.queueMs = history.ComputeQuantiles(delays)
	return nil
}

// startFlow starts an endless TCP transfer between the link and a server at the other end of its path.
func (s *sharedLink) startFlow(ctx context.Context, tcpNetwork *kernelnet.Network) (stopFlow func(), err error) {
	listener, err := tcpNetwork.AddServer(newAttachment(s.config.GetPath())).Listen()
	if err != nil {
		return nil, err
	}
	defer listener.Close()
	receiver, err := tcpNetwork.AddClient(s.Attachment).DialContext(ctx, "tcp", listener.Addr().String())
	if err != nil {
		return nil, err
	}
	sender, err := listener.Accept()
	if err != nil {
		return nil, errors.Join(err, receiver.Close())
	}
	if s.isUpload {
		sender, receiver = receiver, sender
	}
	go func() { _, _ = io.Copy(sender, rand.NewChaCha8([32]byte{})) }()
	go func() { _, _ = io.Copy(&s.flowBytes, receiver) }()
	return func() { _ = errors.Join(sender.Close(), receiver.Close()) }, nil
}
