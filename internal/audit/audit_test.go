package audit

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"math"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/commitment/commitmenttest"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/audit/crawl"
	"github.com/nuvola-mesh/nuvola/internal/cli/units"
	"github.com/nuvola-mesh/nuvola/internal/p2p/routing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/placement"
	"github.com/nuvola-mesh/nuvola/internal/storage/record"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// The first 3 tiles of the test ledger are not recent.
const finalCount, pendingCount = 9000, 4

// fakeMesh has 200 nodes. By default the 16 closest hold each record.
type fakeMesh struct {
	*Auditor
	contacts   []wire.Contact
	hashes     []ledger.Hash
	numbers    map[ledger.Hash]uint64
	canonicals map[content.ID]record.Canonical
	state      *commitment.State
	flags      wire.Flags
	coreRadius uint64
	failures   map[wire.Contact]error
	// refusesReads makes every fetch fail.
	refusesReads bool

	mutex           sync.Mutex
	holders         map[content.ID][]wire.Contact
	challengeCounts map[wire.Contact]int
	// cutOffUptime is that of every status.
	cutOffUptime uint32
}

// buildBlock returns a block that has only a header.
func buildBlock(number uint64) ledger.Block {
	return ledger.Block{Header: binary.BigEndian.AppendUint64(nil, number)}
}

func generateHashes(count uint64) (hashes []ledger.Hash) {
	for number := range count {
		hashes = append(hashes, ledger.HashHeader(buildBlock(number).Header))
	}
	return hashes
}

// indexRecords fills numbers and canonicals from hashes.
func (m *fakeMesh) indexRecords() {
	m.numbers = map[ledger.Hash]uint64{}
	m.canonicals = map[content.ID]record.Canonical{}
	for number, hash := range m.hashes {
		m.numbers[hash] = uint64(number)
		m.canonicals[content.BlockID(hash)] = record.GetCanonicalBlock(buildBlock(uint64(number)))
	}
	for index := range uint64(len(m.hashes) / commitment.TileSize) {
		tile := newTileSubject(index, m.hashes[index*commitment.TileSize:][:commitment.TileSize])
		m.canonicals[tile.id] = tile.canonical
	}
}

func newFakeMesh(t *testing.T) *fakeMesh {
	m := &fakeMesh{
		hashes: generateHashes(finalCount + pendingCount), failures: map[wire.Contact]error{},
		holders: map[content.ID][]wire.Contact{}, challengeCounts: map[wire.Contact]int{},
	}
	m.indexRecords()
	for index := range byte(200) {
		m.contacts = append(m.contacts, wire.NewContact([32]byte{index}, netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, index % 3, index}), 9000)))
	}
	routing.SortByDistance(m.contacts, 0)
	signers := commitmenttest.NewSigners(1).Renew(m.hashes[:finalCount], commitmenttest.DefaultExpiry)
	signers.Network.ExpectedSize.NodeCount = len(m.contacts)
	m.state, m.Auditor = signers.BuildState(t, m.hashes[:finalCount], m.hashes[finalCount:]), &Auditor{network: signers.Network, mesh: m}
	return m
}

func (m *fakeMesh) getBlockID(number int) content.ID { return content.BlockID(m.hashes[number]) }

// placeRecord makes the nodes of ranks [firstRank, endRank) the only holders of id.
func (m *fakeMesh) placeRecord(id content.ID, firstRank, endRank int) []wire.Contact {
	var closest []wire.Contact
	getPosition := func(index int) uint64 { return m.contacts[index].Position }
	for index := range placement.WalkClosest(len(m.contacts), getPosition, id.Position()) {
		if closest = append(closest, m.contacts[index]); len(closest) >= endRank {
			break
		}
	}
	m.holders[id] = closest[firstRank:endRank]
	return m.holders[id]
}

func (m *fakeMesh) getHolders(id content.ID) []wire.Contact {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if holders, isPlaced := m.holders[id]; isPlaced {
		return holders
	}
	return m.placeRecord(id, 0, 16)
}

func (m *fakeMesh) ListNodes(context.Context) (nodes []crawl.Node, _ error) {
	for _, contact := range m.contacts {
		nodes = append(nodes, crawl.Node{Contact: contact})
	}
	return nodes, nil
}

func (m *fakeMesh) FetchCheckpoint(context.Context) (*commitment.Checkpoint, error) {
	return m.state.Checkpoint(), nil
}

func (m *fakeMesh) FetchState(context.Context, []crawl.Node) (*commitment.State, error) {
	return m.state, nil
}

func (m *fakeMesh) Fetch(_ context.Context, kind content.Kind, reference content.Reference) (*content.Piece, error) {
	hash, _ := reference.Hash()
	id, piece := content.BlockID(hash), &content.Piece{Hash: hash, Block: buildBlock(m.numbers[hash])}
	if index, _ := reference.Number(); kind == content.KindTile {
		id, piece.TileHashes = content.TileID(index), m.hashes[index*commitment.TileSize:][:commitment.TileSize]
	}
	if m.refusesReads {
		return nil, client.ErrUnavailable
	}
	if len(m.getHolders(id)) == 0 {
		return nil, client.ErrNotFound
	}
	return piece, nil
}

func (m *fakeMesh) getStatus() wire.Status {
	return wire.Status{Radius: placement.MaxRadius, CoreRadius: m.coreRadius, Flags: m.flags, CutOffUptime: m.cutOffUptime}
}

func (m *fakeMesh) PingNode(_ context.Context, peer wire.Contact) (wire.Status, error) {
	return m.getStatus(), m.failures[peer]
}

func (m *fakeMesh) ChallengeNode(
	_ context.Context, peer wire.Contact, challenge *wire.Challenge,
) (*wire.Confirmation, error) {
	result := &wire.Confirmation{Status: m.getStatus(), Proofs: make([][]byte, len(challenge.IDs))}
	for index, id := range challenge.IDs {
		if slices.Contains(m.getHolders(id), peer) {
			result.Proofs[index] = m.canonicals[id].ProveStorage(challenge.Nonce, peer.ID())
		}
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.challengeCounts[peer]++
	return result, m.failures[peer]
}

func (m *fakeMesh) Close() error { return nil }

func (m *fakeMesh) runAudit(t *testing.T, request Request) (report Report) {
	request.Source = fakeSource{hashes: m.hashes, finalCount: finalCount}
	synctest.Test(t, func(t *testing.T) {
		var err error
		if report, err = m.Audit(t.Context(), request); err != nil {
			t.Fatal(err)
		}
	})
	return report
}

func TestAuditCountsCopies(t *testing.T) {
	type summary struct {
		blockCount, tileCount, missingCount, unsavedCount, reducedCount uint64
		minCopies                                                       int
		failingRanges                                                   string
	}
	moveBlock := func(firstRank, endRank int) func(*fakeMesh) {
		return func(m *fakeMesh) { m.placeRecord(m.getBlockID(5), firstRank, endRank) }
	}
	for name, testCase := range map[string]struct {
		request  Request
		prepare  func(*fakeMesh)
		expected summary
	}{
		"healthy":        {Request{Last: 1299, ForDeletion: true, IsRehearsal: true}, nil, summary{1300, 6, 0, 0, 0, 16, ""}},
		"sample":         {Request{Last: 255, SampleCount: 40}, nil, summary{40, 1, 0, 0, 0, 16, ""}},
		"large sample":   {Request{Last: 9, SampleCount: 40}, nil, summary{10, 1, 0, 0, 0, 16, ""}},
		"8 copies":       {Request{Last: 9}, moveBlock(0, 8), summary{10, 1, 0, 0, 0, 8, ""}},
		"7 copies":       {Request{Last: 9}, moveBlock(0, 7), summary{10, 1, 0, 1, 0, 7, "5-5"}},
		"12 to delete":   {Request{Last: 9, ForDeletion: true, IsRehearsal: true}, moveBlock(0, 12), summary{10, 1, 0, 0, 0, 12, ""}},
		"11 to delete":   {Request{Last: 9, ForDeletion: true, IsRehearsal: true}, moveBlock(0, 11), summary{10, 1, 0, 0, 0, 11, "5-5"}},
		"distant owners": {Request{Last: 9}, moveBlock(118, 134), summary{10, 1, 0, 0, 0, 10, ""}},
		"pending":        {Request{First: 8998, Last: math.MaxUint64}, nil, summary{6, 0, 0, 0, 0, 16, ""}},
		"delete final":   {Request{First: 8998, Last: math.MaxUint64, ForDeletion: true, IsRehearsal: true}, nil, summary{2, 0, 0, 0, 0, 16, ""}},
		"delete pending": {Request{First: 8998, Last: 9001, ForDeletion: true, IsRehearsal: true}, nil, summary{4, 0, 0, 0, 0, 16, "9000-9001"}},
		"uncommitted":    {Request{First: 9000, Last: 9009}, nil, summary{10, 0, 6, 6, 0, 0, "9004-9009"}},
		"stale checkpoint": {Request{Last: 9, ForDeletion: true, IsRehearsal: true}, func(m *fakeMesh) {
			m.state.Checkpoint().Time = 1
		}, summary{10, 1, 0, 0, 0, 16, ""}},
		"full nodes": {Request{Last: 9}, func(m *fakeMesh) {
			m.flags = wire.FlagNearlyFull | wire.FlagFull
			moveBlock(0, 11)(m)
		}, summary{10, 1, 0, 0, 1, 11, ""}},
		"missing blocks": {Request{Last: 99}, func(m *fakeMesh) {
			for _, number := range []int{0, 20, 21, 22, 99} {
				m.placeRecord(m.getBlockID(number), 0, 0)
			}
		}, summary{100, 1, 5, 5, 0, 0, "0-0 20-22 99-99"}},
		"missing old tile": {Request{First: 250, Last: 259}, func(m *fakeMesh) { m.placeRecord(content.TileID(1), 0, 0) },
			summary{10, 2, 4, 4, 0, 0, "256-259"}},
		"missing recent tile": {Request{First: 2570, Last: 2579}, func(m *fakeMesh) { m.placeRecord(content.TileID(10), 0, 0) },
			summary{10, 1, 0, 0, 0, 16, "2570-2570"}},
		"three subnets": {Request{Last: 9}, func(m *fakeMesh) { m.network.SubnetLimits.IncludePrivate = true },
			summary{10, 1, 0, 10, 0, 6, "0-9"}},
	} {
		t.Run(name, func(t *testing.T) {
			m := newFakeMesh(t)
			if testCase.prepare != nil {
				testCase.prepare(m)
			}
			r := m.runAudit(t, testCase.request)
			actual := summary{r.BlocksChecked, r.TilesChecked, r.MissingCount, r.BelowSavedCount, r.ReducedTargetCount, r.MinCopies, strings.Join(r.FailingRanges, " ")}
			if actual != testCase.expected || r.Passed != (actual.failingRanges == "") {
				t.Errorf("got %+v, expected %+v; report:\n%v", actual, testCase.expected, r)
			}
		})
	}
}

func TestAuditTellsUncheckedFromMissing(t *testing.T) {
	for name, testCase := range map[string]struct {
		first                        uint64
		missingCount, uncheckedCount uint64
		failing, unchecked           string
	}{
		"recent blocks": {8980, 1, 9, "8982-8983", "8980-8981 8983-8989"},
		"old tile":      {0, 0, 11, "", "0-9"},
	} {
		m := newFakeMesh(t)
		m.refusesReads = true
		m.placeRecord(m.getBlockID(8982), 0, 0)
		m.placeRecord(m.getBlockID(8983), 0, 7)
		r := m.runAudit(t, Request{First: testCase.first, Last: testCase.first + 9})
		if r.Passed || r.MissingCount != testCase.missingCount || r.UncheckedCount != testCase.uncheckedCount ||
			strings.Join(r.FailingRanges, " ") != testCase.failing || strings.Join(r.UncheckedRanges, " ") != testCase.unchecked {
			t.Errorf("%s: expected %+v; report:\n%v", name, testCase, r)
		}
	}
}

func TestFailedNodeIsChallengedOnceAndNotCounted(t *testing.T) {
	m := newFakeMesh(t)
	holders := m.getHolders(m.getBlockID(0))
	m.failures[holders[0]], m.failures[holders[1]] = transport.ErrTimeout, record.ErrInvalidConfirmation
	report := m.runAudit(t, Request{Last: minWindowSize + 500})
	if report.MinCopies != 14 || report.FailedNodeCount != 2 || m.challengeCounts[holders[0]] != 1 || m.challengeCounts[holders[1]] != 1 {
		t.Errorf("the failed nodes got %d and %d challenges, expected 1 each and 14 copies; report:\n%v",
			m.challengeCounts[holders[0]], m.challengeCounts[holders[1]], report)
	}
}

func TestBusyNodeIsChallengedAgain(t *testing.T) {
	m := newFakeMesh(t)
	busy := m.getHolders(m.getBlockID(0))[0]
	m.failures[busy] = transport.ErrBusy
	if m.runAudit(t, Request{}); m.challengeCounts[busy] != 2 {
		t.Errorf("the busy node got %d challenges, expected 2", m.challengeCounts[busy])
	}
}

func TestAuditRefusesInvalidRequests(t *testing.T) {
	m := newFakeMesh(t)
	for _, request := range []Request{{First: 1}, {SampleCount: -1}, {ForDeletion: true}, {SampleCount: 1, ForDeletion: true}, {First: 10_000, Last: math.MaxUint64}} {
		if report, err := m.Audit(t.Context(), request); err == nil || report.Passed {
			t.Errorf("request %+v was accepted", request)
		}
	}
}

func TestLocateListsEveryHolderClosestFirst(t *testing.T) {
	m := newFakeMesh(t)
	m.network.SubnetLimits.IncludePrivate = true
	expected := m.placeRecord(m.getBlockID(7), 3, 40)
	location, err := m.Locate(t.Context(), content.ByHash(m.hashes[7]))
	isSameNode := func(holder Holder, contact wire.Contact) bool {
		return holder == Holder{contact.ID(), contact.Address, false}
	}
	if err != nil || !slices.EqualFunc(location.Holders, expected, isSameNode) || location.CopyCount != 6 {
		t.Fatalf("got %+v and error %v, expected 6 copies and the holders %v", location, err, expected)
	}
	encoded, _ := json.Marshal(location)
	for _, field := range []string{
		`"content_id":"` + m.getBlockID(7).String(), `"holders":[{"node_id":"` + expected[0].ID().String() + `","address":"` + expected[0].Address.String(),
	} {
		if !strings.Contains(string(encoded), field) {
			t.Errorf("JSON %s lacks %s", encoded, field)
		}
	}
}

func TestFindGapsListsBlocksWithoutAnyHolder(t *testing.T) {
	m := newFakeMesh(t)
	for _, number := range []int{3, 4, 8500} {
		m.placeRecord(m.getBlockID(number), 0, 0)
	}
	m.placeRecord(m.getBlockID(5), 100, 101)
	m.placeRecord(content.TileID(1), 0, 0)
	synctest.Test(t, func(t *testing.T) {
		const expected = "[3-4 256-511 8500-8500]"
		if gaps, err := m.FindGaps(t.Context(), units.BlockRange{Last: 8999}, nil); err != nil ||
			fmt.Sprint(gaps) != expected {
			t.Errorf("got the gaps %v and error %v, expected %s", gaps, err, expected)
		}
	})
}
