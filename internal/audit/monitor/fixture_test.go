package monitor

import (
	"context"
	"encoding/binary"
	"math/big"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/commitment/commitmenttest"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/audit"
	"github.com/nuvola-mesh/nuvola/internal/audit/crawl"
	"github.com/nuvola-mesh/nuvola/internal/cli/units"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/placement"
	"github.com/nuvola-mesh/nuvola/ledger"
	"github.com/nuvola-mesh/nuvola/network"
)

const (
	holderCount  = 16
	nodeCapacity = 1_000_000_000
)

// fakeMesh models placement: the holderCount closest nodes hold each record.
type fakeMesh struct {
	nodes  []crawl.Node
	hashes []ledger.Hash
	state  *commitment.State
	config *network.Config

	// These are keyed by index into nodes. An empty node answers, and holds nothing. A liar claims every record.
	isDown, isEmpty, isLiar map[int]bool
	// isRepaired restores all copies of each record that has one. isRepublished does so for the others.
	isRepaired    bool
	isRepublished map[recordKey]bool
	// beforeCrawl and beforeCount, if set, change the mesh in the middle of a round.
	beforeCrawl, beforeCount func()
	stateError               error
	// refusesBlocks makes every download of a block fail.
	refusesBlocks bool
	// flags are those of every node.
	flags wire.Flags

	challengedCount, blockDownloadCount, tileDownloadCount atomic.Int64
}

func newFakeMesh(t testing.TB, nodeCount, blockCount int) *fakeMesh {
	m := &fakeMesh{hashes: commitmenttest.GenerateHashes(1, blockCount)}
	for index := range nodeCount {
		var key [32]byte
		binary.BigEndian.PutUint32(key[:], uint32(index))
		host := netip.AddrFrom4([4]byte{11, byte(index >> 8), byte(index), 1})
		m.nodes = append(m.nodes, crawl.Node{Contact: wire.NewContact(key, netip.AddrPortFrom(host, 9000))})
	}
	slices.SortFunc(m.nodes, comparePositions)
	signers := commitmenttest.NewSigners(1).Renew(m.hashes, commitmenttest.DefaultExpiry)
	m.state = signers.BuildState(t, m.hashes, nil)
	m.config = signers.Network
	m.resetFaults()
	return m
}

func (m *fakeMesh) resetFaults() {
	m.isDown = map[int]bool{}
	m.isEmpty = map[int]bool{}
	m.isLiar = map[int]bool{}
	m.isRepublished = map[recordKey]bool{}
	m.isRepaired = false
}

func (m *fakeMesh) startMonitor(seed uint64) *Monitor {
	options := Options{Blocks: units.BlockRange{Last: units.NoLastBlock}}
	return newMonitor(m, m.config, options, rand.New(rand.NewPCG(seed, 0)))
}

func (m *fakeMesh) getBlock(number int) audit.Record {
	return audit.Record{Number: uint64(number), Hash: m.hashes[number]}
}

func (m *fakeMesh) listClosest(located audit.Record, count int) (indexes []int) {
	getPosition := func(index int) uint64 { return m.nodes[index].Position }
	for index := range placement.WalkClosest(len(m.nodes), getPosition, located.GetID().Position()) {
		if indexes = append(indexes, index); len(indexes) == count {
			break
		}
	}
	return indexes
}

func (m *fakeMesh) markHolders(isMarked map[int]bool, located audit.Record) {
	for _, index := range m.listClosest(located, holderCount) {
		isMarked[index] = true
	}
}

func (m *fakeMesh) listHolders(located audit.Record) []int {
	holders := slices.DeleteFunc(m.listClosest(located, holderCount), func(index int) bool {
		return m.isDown[index] || m.isEmpty[index] || m.isLiar[index]
	})
	if m.isRepaired && len(holders) > 0 || m.isRepublished[getKey(located)] {
		candidates := m.listClosest(located, placement.MaxOwnerRank)
		isSkipped := func(index int) bool { return m.isDown[index] || m.isLiar[index] }
		return slices.DeleteFunc(candidates, isSkipped)[:holderCount]
	}
	return holders
}

// listLostRanges returns what a complete report has.
func (m *fakeMesh) listLostRanges() []string {
	var lost []units.BlockRange
	for number := range m.hashes {
		tile := audit.Record{IsTile: true, Number: uint64(number / commitment.TileSize)}
		isTileLost := number%commitment.TileSize == 0 && len(m.listHolders(tile)) == 0
		if isTileLost || len(m.listHolders(m.getBlock(number))) == 0 {
			lost = append(lost, units.BlockRange{First: uint64(number), Last: uint64(number)})
		}
	}
	return audit.FormatRanges(lost)
}

func (m *fakeMesh) republishRanges(t testing.TB, ranges []string) {
	for _, text := range ranges {
		first, last, err := units.ParseBlockRange(text)
		if err != nil {
			t.Fatal(err)
		}
		for number := first; number <= last; number++ {
			m.isRepublished[recordKey{false, number}] = true
			m.isRepublished[recordKey{true, number / commitment.TileSize}] = true
		}
	}
}

// Crawl omits the nodes that are down, as it does once their peers have noticed.
func (m *fakeMesh) Crawl(context.Context) (listed []crawl.Node, _ error) {
	if m.beforeCrawl != nil {
		m.beforeCrawl()
	}
	for index, node := range m.nodes {
		if !m.isDown[index] {
			listed = append(listed, node)
		}
	}
	return listed, nil
}

func (m *fakeMesh) RequestReport(_ context.Context, peer wire.Contact) (wire.Pong, error) {
	index, _ := slices.BinarySearchFunc(m.nodes, crawl.Node{Contact: peer}, comparePositions)
	if m.isDown[index] {
		return wire.Pong{}, transport.ErrTimeout
	}
	pong := wire.Pong{
		Status: wire.Status{Radius: placement.MaxRadius, Uptime: 1000, Flags: m.flags},
		Report: &wire.NodeReport{CapacityBytes: nodeCapacity, UsedBytes: nodeCapacity / 4, Release: "v1"},
	}
	if m.isEmpty[index] {
		pong.Status.Uptime = 1
	}
	return pong, nil
}

func (m *fakeMesh) FetchState(context.Context, []crawl.Node) (*commitment.State, error) {
	return m.state, m.stateError
}

func (m *fakeMesh) FetchRecord(_ context.Context, fetched audit.Record) (*content.Piece, error) {
	if len(m.listHolders(fetched)) == 0 || m.refusesBlocks && !fetched.IsTile {
		return nil, nil
	}
	piece := &content.Piece{Number: fetched.Number}
	if fetched.IsTile {
		m.tileDownloadCount.Add(1)
		piece.TileHashes = m.hashes[fetched.Number*commitment.TileSize:][:commitment.TileSize]
		return piece, nil
	}
	m.blockDownloadCount.Add(1)
	const secondsPerBlock = 12
	header, err := rlp.EncodeToBytes(&types.Header{
		Number: new(big.Int).SetUint64(fetched.Number), Time: secondsPerBlock * fetched.Number,
		Difficulty: new(big.Int),
	})
	piece.Block = ledger.Block{Header: header, Body: []byte{0xc2, 0xc0, 0xc0}, Receipts: []byte{0xc0}}
	return piece, err
}

type fakeSurvey struct {
	mesh *fakeMesh
	// isMember is keyed by contact. A liar ceases to be one with its first wrong proof.
	isMember map[wire.Contact]bool
}

func (m *fakeMesh) openSurvey(_ context.Context, nodes []crawl.Node, _ int) copyCounter {
	survey := fakeSurvey{m, map[wire.Contact]bool{}}
	for _, node := range nodes {
		survey.isMember[node.Contact] = true
	}
	return survey
}

func (s fakeSurvey) CountCopies(_ context.Context, records []audit.Record) ([]audit.Count, error) {
	m := s.mesh
	if m.beforeCount != nil {
		m.beforeCount()
	}
	m.challengedCount.Add(int64(len(records)))
	counts := make([]audit.Count, len(records))
	for index, counted := range records {
		holders := m.listHolders(counted)
		for _, claimant := range m.listClosest(counted, holderCount) {
			if m.isLiar[claimant] && counted.Canonical != nil {
				s.isMember[m.nodes[claimant].Contact] = false
			} else if m.isLiar[claimant] {
				holders = append(holders, claimant)
			}
		}
		for _, holder := range holders {
			if s.isMember[m.nodes[holder].Contact] {
				counts[index].Holders = append(counts[index].Holders, m.nodes[holder].Address.Addr())
			}
		}
		counts[index].CopyCount = min(len(counts[index].Holders), holderCount)
	}
	return counts, nil
}
