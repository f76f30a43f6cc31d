package routing

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/placement"
)

const testTargetCopies = 16

// crowdedTable is the table of an honest node next to position 0, around which a crowd has chosen its IDs.
type crowdedTable struct {
	*Table
	honest, crowd []wire.Contact
	status        wire.Status
}

// newCrowdedTable admits the crowd first, and then every honest node twice, as repeated lookups would.
// The crowd spans spannedCount honest nodes, and has private addresses if subnetCount is 0.
func newCrowdedTable(honestCount, crowdSize, spannedCount, subnetCount int) *crowdedTable {
	random, c := rand.New(rand.NewPCG(1, 1)), &crowdedTable{Table: NewTable(1, testLimits)}
	c.secret = random.Uint64()
	c.status = wire.Status{Radius: placement.MaxRadius, Reach: placement.MaxRadius, CoreRadius: placement.ComputeCoreRadius(testTargetCopies, honestCount)}
	reference := NewTable(1, testLimits)
	for range honestCount {
		c.honest = append(c.honest, newContactAt(random.Uint64()))
		reference.RecordAnswer(c.honest[len(c.honest)-1], c.status, startTime)
	}
	c.status.Density = wire.Density{Depth: uint8(reference.depth), StoringNodeCount: uint32(honestCount)}
	inflated := c.status
	inflated.CoreRadius, inflated.Density = placement.MaxRadius, wire.Density{Depth: 60, StoringNodeCount: 1 << 31}
	for index := range crowdSize {
		contact := newContactAt(random.Uint64N(placement.ComputeCoreRadius(spannedCount, honestCount)))
		if subnetCount > 0 {
			contact.Address = netip.AddrPortFrom(netip.AddrFrom4([4]byte{198, 18, byte(index % subnetCount), byte(index / subnetCount)}), 1)
		}
		c.crowd = append(c.crowd, contact)
		c.RecordAnswer(contact, inflated, startTime)
	}
	for range 2 {
		for _, contact := range c.honest {
			c.RecordAnswer(contact, c.status, startTime.Add(time.Hour))
		}
		c.UpdateDensity(testTargetCopies, startTime.Add(time.Hour))
	}
	return c
}

func (c *crowdedTable) countHonest(contacts []wire.Contact) int {
	return len(slices.DeleteFunc(slices.Clone(contacts), func(contact wire.Contact) bool { return slices.Contains(c.crowd, contact) }))
}

func TestCrowdChangesNeitherDepthNorNodeCount(t *testing.T) {
	for name, test := range map[string]struct{ honestCount, crowdSize, spannedCount, subnetCount int }{
		"no crowd":                    {50_000, 0, 1, 0},
		"at the key":                  {50_000, 2500, 1, 256},
		"in the core":                 {50_000, 2500, 16, 256},
		"in the neighborhood":         {50_000, 2500, 195, 256},
		"at the key, no subnet limit": {50_000, 2500, 1, 0},
		"small mesh":                  {300, 160, 16, 0},
		"one neighborhood":            {100, 160, 4, 0},
	} {
		c := newCrowdedTable(test.honestCount, test.crowdSize, test.spannedCount, test.subnetCount)
		missingCount := 0
		for _, contact := range c.honest {
			// Without subnets, a full table cannot tell a node between the crowd's IDs from them.
			isHidden := test.subnetCount == 0 && len(c.peers) == MaxTableSize && contact.Position < placement.ComputeCoreRadius(test.spannedCount, test.honestCount)
			if _, isKnown := c.GetPeer(contact); c.isNeighbor(contact.Position) && !isKnown && !isHidden {
				missingCount++
			}
		}
		if sparseCount := len(c.ListSparseBuckets(startTime)); c.depth != int(c.status.Density.Depth) || missingCount > 0 || sparseCount > 0 || len(c.peers) > MaxTableSize {
			t.Errorf("%s: depth %d, %d missing neighbors, %d sparse buckets and %d peers", name, c.depth, missingCount, sparseCount, len(c.peers))
		}
		for _, phase := range []string{"with the crowd", "after it vanished"} {
			if estimate := c.EstimateStoringNodeCount(startTime); estimate < test.honestCount*9/10 || estimate > test.honestCount*11/10 {
				t.Errorf("%s: the estimate %s is %d, expected %d", name, phase, estimate, test.honestCount)
			}
			for _, contact := range c.crowd {
				c.RecordFailure(contact, startTime)
			}
		}
	}
}

func TestNodeCountFallsBeforeVotersAnswer(t *testing.T) {
	c := newCrowdedTable(20_000, 0, 1, 0)
	for _, contact := range c.honest[6000:] {
		c.RecordFailure(contact, startTime)
	}
	if estimate := c.EstimateStoringNodeCount(startTime); estimate > 10_000 {
		t.Errorf("the estimate is %d with 6,000 of 20,000 nodes left", estimate)
	}
}

func TestVotersAreAskedAtGrowingIntervals(t *testing.T) {
	c, probeCounts := newCrowdedTable(2000, 0, 1, 0), make([]int, 2)
	for second := range 7200 {
		now := startTime.Add(time.Hour + time.Duration(second)*time.Second)
		for _, voter := range c.UpdateDensity(testTargetCopies, now) {
			c.RecordAnswer(voter, c.status, now)
			probeCounts[second/3600]++
		}
	}
	if expected := []int{8 << voterCellBits, 4 << voterCellBits}; probeCounts[0] > expected[0] || probeCounts[1] != expected[1] {
		t.Errorf("%v probes in the two hours after a change, expected about %v", probeCounts, expected)
	}
}

func TestReferralPrefersLikelyHonestOwners(t *testing.T) {
	const count, maxCount, referralCount = 10, 40, 100
	for name, test := range map[string]struct {
		crowdSize, spannedCount, subnetCount, minHonestPercent int
		kind                                                   wire.ReferralKind
	}{
		"no crowd":                    {0, 1, 0, 100, wire.ReferralOwners},
		"16 closest":                  {16, 1, 0, 40, wire.ReferralOwners},
		"160 closest":                 {160, 1, 0, 60, wire.ReferralCrowd},
		"in the core, shared subnets": {1000, 16, 256, 100, wire.ReferralCrowd},
		"in the core, own subnets":    {256, 16, 256, 4, wire.ReferralCrowd},
	} {
		c, random, honestCount := newCrowdedTable(5000, test.crowdSize, test.spannedCount, test.subnetCount), rand.New(rand.NewPCG(1, 1)), 0
		for range referralCount {
			contacts, kind := c.SelectReferral(0, count, maxCount, random, startTime)
			if kind != test.kind || (len(contacts) == maxCount) != (kind == wire.ReferralCrowd) {
				t.Fatalf("%s: %d contacts of kind %d, expected kind %d", name, len(contacts), kind, test.kind)
			}
			honestCount += c.countHonest(contacts[:count])
		}
		if percent := 100 * honestCount / (count * referralCount); percent < test.minHonestPercent {
			t.Errorf("%s: %d%% of the first contacts are honest, expected at least %d%%", name, percent, test.minHonestPercent)
		}
	}
}

func TestSampleDrawsCrowdByItsShareOfIDSpace(t *testing.T) {
	c := newCrowdedTable(300, 1000, 16, 0)
	if sample := c.SamplePeers(0, 0, 100, startTime); c.countHonest(sample) < 70 {
		t.Errorf("%d of %d sampled peers are honest, expected about 92", c.countHonest(sample), len(sample))
	}
}
