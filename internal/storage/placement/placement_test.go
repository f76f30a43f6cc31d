package placement

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh/property"
	"github.com/nuvola-mesh/nuvola/network"
)

func TestWalkClosestMatchesSorting(t *testing.T) {
	property.Check(t, func(t *rapid.T) {
		positions, target := rapid.SliceOf(rapid.Uint64()).Draw(t, "positions"), rapid.Uint64().Draw(t, "target")
		slices.Sort(positions)
		var expected, actual []int
		for index := range positions {
			expected = append(expected, index)
		}
		slices.SortStableFunc(expected, func(a, b int) int { return cmp.Compare(positions[a]^target, positions[b]^target) })
		limit := rapid.IntRange(1, len(positions)+1).Draw(t, "limit")
		for index := range WalkClosest(len(positions), func(index int) uint64 { return positions[index] }, target) {
			actual = append(actual, index)
			if len(actual) == limit {
				break
			}
		}
		if !slices.Equal(actual, expected[:min(limit, len(expected))]) {
			t.Fatalf("order is %v, expected the first %d of %v", actual, limit, expected)
		}
	})
}

// newView returns live members whose index is their distance rank from position 0.
func newView(memberCount int) *View {
	view := &View{TargetCopies: 16, SubnetLimits: network.SubnetLimits{PerAddress: 1, PerSubnet: 2}}
	for index := range memberCount {
		contact := wire.Contact{Position: uint64(index + 1), Address: netip.MustParseAddrPort("10.0.0.1:1")}
		view.Members = append(view.Members, Member{Contact: contact, Status: wire.Status{Radius: MaxRadius}})
	}
	return view
}

func drawView(t *rapid.T) (*View, []Holding) {
	random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
	view, subnetCount := newView(random.IntN(100)), 1+random.IntN(40)
	view.CoreRadius = random.Uint64N(40)
	holdings := make([]Holding, len(view.Members))
	for index := range view.Members {
		member := &view.Members[index]
		member.Address = netip.AddrPortFrom(netip.AddrFrom4([4]byte{198, 18, byte(random.IntN(subnetCount)), byte(random.IntN(4))}), 1)
		member.Status = wire.Status{Radius: random.Uint64N(400), Flags: wire.Flags(random.Uint32() & random.Uint32() & random.Uint32())}
		member.Status.CoreRadius, member.Status.RankLimit = random.Uint64N(60), uint8(random.IntN(20))
		member.Liveness, holdings[index] = Liveness(max(0, random.IntN(8)-5)), Holding(random.IntN(4))
	}
	return view, holdings
}

func TestPlanIsIndependentOfFreeBitsAndMarkedSubnets(t *testing.T) {
	property.Check(t, func(t *rapid.T) {
		const scale = 64
		view, holdings := drawView(t)
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "positions"), 0))
		view.CoreRadius *= scale
		for index := range view.Members {
			member := &view.Members[index]
			for _, value := range []*uint64{&member.Position, &member.Status.Radius, &member.Status.CoreRadius} {
				*value = *value*scale + random.Uint64N(scale)
			}
		}
		marked := *view
		marked.Members = slices.Clone(view.Members)
		marked.MarkSubnets()
		for range 20 {
			position, ownPosition := random.Uint64N(128*scale), random.Uint64N(128*scale)
			if len(view.Members) > 0 && random.IntN(2) == 0 {
				ownPosition = view.Members[random.IntN(len(view.Members))].Position
			}
			describePlan := func(planning *View, position uint64) (description string, freeBits uint64) {
				plan, goal := new(Plan), planning.GetRepairGoal()
				goal.RankedDistance, goal.CountedCopies, goal.HasLastResort = position^ownPosition, network.SavedCopies, true
				planning.PlanRecord(plan, position, goal, func(index int) Holding { return holdings[index] })
				return fmt.Sprint(plan.Holders, plan.Inquiries, plan.Lookahead, plan.Offers, hex.EncodeToString(plan.OfferRanks), plan.SuspectedCount,
					planning.ComputeRank(plan, position, goal.RankedDistance)), plan.GetFreeBits()
			}
			expected, freeBits := describePlan(view, position)
			for difference := range min(freeBits, 4*scale) + 1 {
				if actual, _ := describePlan(&marked, position^difference); actual != expected {
					t.Fatalf("the plan for position %d^%d is %s, expected %s", position, difference, actual, expected)
				}
			}
		}
	})
}

func TestPlanRecordInvariants(t *testing.T) {
	var plan Plan // Reused, as in a repair pass.
	property.Check(t, func(t *rapid.T) {
		view, holdings := drawView(t)
		position := rapid.Uint64Max(127).Draw(t, "position")
		for _, goal := range []Goal{view.GetPublishGoal(), view.GetRepairGoal(), view.GetCutOffGoal()} {
			view.PlanRecord(&plan, position, goal, func(index int) Holding { return holdings[index] })
			owners, ownerCounts := slices.Concat(plan.Holders, plan.Inquiries, plan.Offers), map[netip.Prefix]int{}
			outsideCoreCount := 0
			for _, index := range owners {
				member, holding, isOffered := view.Members[index], holdings[index], slices.Contains(plan.Offers, index)
				flags, host, subnet := member.Status.Flags, wire.GetHostPrefix(member.Address.Addr()), wire.GetSubnetPrefix(member.Address.Addr())
				isCore, rank := member.Position^position <= min(member.Status.CoreRadius, view.CoreRadius*3/2), 0
				if isOffered {
					rank = int(plan.OfferRanks[slices.Index(plan.Offers, index)])
				}
				if !isCore {
					outsideCoreCount++
				}
				ownerCounts[host]++
				ownerCounts[subnet]++
				for violation, isViolated := range map[string]bool{
					"exceeds the target":       outsideCoreCount > goal.Copies || !isCore && rank >= goal.Copies,
					"gets a surplus copy":      isOffered && !isCore && rank >= goal.ClosestCopies && len(owners) > goal.Copies,
					"exceeds a subnet limit":   ownerCounts[host] > 1 || ownerCounts[subnet] > 2,
					"is unavailable":           member.Liveness != Live || flags.Has(wire.FlagLeaving|wire.FlagSyncing),
					"does not cover it":        member.Position^position > member.Status.Radius,
					"is misclassified":         slices.Contains(plan.Holders, index) != (holding == HoldingHeld),
					"is full":                  isOffered && (flags.Has(wire.FlagFull) || holding == HoldingDeclined),
					"must not use its reserve": !isCore && flags.Has(wire.FlagNearlyFull) && rank >= max(8, int(member.Status.RankLimit)),
				} {
					if isViolated {
						t.Fatalf("goal %+v: owner %d of plan %+v %s", goal, index, plan, violation)
					}
				}
			}
		}
	})
}

func TestPlanRecordSelectsClosestEligibleMembers(t *testing.T) {
	for name, test := range map[string]struct {
		modifiedCount        int
		modify               func(*Member)
		firstOffer, endOffer int
	}{
		"healthy":                   {0, nil, 0, 16},
		"dead owners":               {5, func(m *Member) { m.Liveness = Dead }, 5, 21},
		"4 suspected are awaited":   {4, func(m *Member) { m.Liveness = Suspected }, 4, 16},
		"7 suspected leave 12 live": {7, func(m *Member) { m.Liveness = Suspected }, 7, 19},
		"nearly full":               {200, func(m *Member) { m.Status.Flags = wire.FlagNearlyFull }, 0, 8},
		"rank limit of 11":          {200, func(m *Member) { m.Status.Flags, m.Status.RankLimit = wire.FlagNearlyFull, 11 }, 0, 11},
		"beyond a lookup":           {MaxOwnerRank - 3, func(m *Member) { m.Status.Radius = 0 }, MaxOwnerRank - 3, MaxOwnerRank},
	} {
		view := newView(200)
		for index := range test.modifiedCount {
			test.modify(&view.Members[index])
		}
		var plan Plan
		view.PlanRecord(&plan, 0, view.GetRepairGoal(), func(index int) Holding {
			if view.Members[index].Liveness == Suspected {
				return HoldingHeld
			}
			return HoldingMissing
		})
		if len(plan.Offers) != test.endOffer-test.firstOffer || plan.Offers[0] != test.firstOffer || slices.Max(plan.Offers) != test.endOffer-1 {
			t.Errorf("%s: offers are %v, expected %d to %d", name, plan.Offers, test.firstOffer, test.endOffer-1)
		}
	}
}

func TestDecideRadiusInvariants(t *testing.T) {
	property.Check(t, func(t *rapid.T) {
		current, desired, isOverdue := rapid.Uint64Max(40).Draw(t, "current"), rapid.Uint64Max(20).Draw(t, "desired"), rapid.Bool().Draw(t, "isOverdue")
		var departures []Departure
		// requiredRadius covers every blocked record, and every pending one that is covered now.
		requiredRadius, distance := min(current, desired), min(current, desired)
		for _, readiness := range rapid.SliceOf(rapid.SampledFrom([]Readiness{HandOffReady, HandOffPending, HandOffBlocked})).Draw(t, "readiness") {
			distance += rapid.Uint64Range(1, 5).Draw(t, "gap")
			departures = append(departures, Departure{distance, readiness})
			switch readiness {
			case HandOffBlocked:
				requiredRadius = max(requiredRadius, distance)
			case HandOffPending:
				requiredRadius = max(requiredRadius, min(distance, current))
			}
		}
		radius := DecideRadius(current, desired, departures, isOverdue)
		mayWait := !isOverdue && slices.ContainsFunc(departures, func(d Departure) bool { return d.Readiness == HandOffPending })
		if radius < requiredRadius || radius > requiredRadius && (!mayWait || radius != current) {
			t.Fatalf("radius is %d for departures %v, expected %d", radius, departures, requiredRadius)
		}
	})
}

func TestShrunkRadiusIsLargestThatFreesReserve(t *testing.T) {
	property.Check(t, func(t *rapid.T) {
		var copies []Copy
		for index, size := range rapid.SliceOf(rapid.Int64Range(1, 500)).Draw(t, "sizes") {
			copies = append(copies, Copy{Distance: uint64(index + 1), Size: size})
		}
		radius := Fill{Capacity: 1000}.ComputeShrunkRadius(slices.Values(copies))
		var totalSize int64
		for _, held := range copies {
			if totalSize += held.Size; totalSize <= 10*releasePercent != (held.Distance <= radius) {
				t.Fatalf("radius is %d, and the records up to distance %d have %d bytes", radius, held.Distance, totalSize)
			}
		}
	})
}

func TestFillLevelsHaveHysteresis(t *testing.T) {
	for used := range int64(1001) {
		fill := Fill{Used: used, Capacity: 1000}
		if used >= 10*releasePercent && (fill.HasRoom(0, PriorityOptional) || fill.GetFlags() == 0) || fill.CanGrow() && fill.GetFlags() != 0 ||
			used <= 10*releasePercent && fill.NeedsSpace() || !fill.HasRoom(1000-used, PriorityEssential) || fill.HasRoom(1001-used, PriorityEssential) {
			t.Fatalf("fill %+v has contradictory levels", fill)
		}
	}
}
