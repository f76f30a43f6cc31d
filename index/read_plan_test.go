package index_test

import (
	"encoding/json"
	"math/rand/v2"
	"os"
	"reflect"
	"slices"
	"testing"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/index"
)

// planVector is an element of testdata/read_plans.json, which the SDK runs too. A run is its level and its first
// block, and a range its first block and the block after its last.
type planVector struct {
	Known       [][2]uint64
	Range       [2]uint64
	RecentStart uint64 `json:"recent_start"`
	FromBlock   uint64 `json:"from_block"`
	FinalCount  uint64 `json:"final_count"`

	Runs, Gaps       [][2]uint64
	Blocks, Unlisted [2]uint64
}

func TestReadPlanVectors(t *testing.T) {
	var vectors map[string]planVector
	data, err := os.ReadFile("testdata/read_plans.json")
	if err == nil {
		err = json.Unmarshal(data, &vectors)
	}
	if err != nil || len(vectors) == 0 {
		t.Fatal(err)
	}
	for name, expected := range vectors {
		var roots []*commitment.RunRoot
		for _, run := range expected.Known {
			roots = append(roots, &commitment.RunRoot{Level: uint8(run[0]), FirstNumber: run[1]})
		}
		blocks := index.Range{First: expected.Range[0], End: expected.Range[1]}
		plan := index.PlanReads(roots, blocks, expected.RecentStart)
		unlisted := index.FindUnlisted(roots, blocks, expected.FromBlock, expected.FinalCount)
		actual := expected
		actual.Runs = [][2]uint64{}
		actual.Gaps = [][2]uint64{}
		actual.Blocks = [2]uint64{plan.Blocks.First, plan.Blocks.End}
		actual.Unlisted = [2]uint64{unlisted.First, unlisted.End}
		for _, root := range plan.Runs {
			actual.Runs = append(actual.Runs, [2]uint64{uint64(root.Level), root.FirstNumber})
		}
		for _, gap := range plan.Gaps {
			actual.Gaps = append(actual.Gaps, [2]uint64{gap.First, gap.End})
		}
		if !reflect.DeepEqual(actual, expected) {
			t.Errorf("%s: result is %+v, expected %+v", name, actual, expected)
		}
	}
}

func TestPlanAssignsEachBlockOnce(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	const blockCount = 3 << 12
	for range 2000 {
		var roots []*commitment.RunRoot
		for range random.IntN(60) {
			level := uint8(8 + 4*(random.IntN(30)/29))
			firstNumber := random.Uint64N(blockCount) >> level << level
			roots = append(roots, &commitment.RunRoot{Level: level, FirstNumber: firstNumber})
		}
		first := random.Uint64N(blockCount)
		blocks := index.Range{First: first, End: first + random.Uint64N(blockCount-first)}
		recentStart := random.Uint64N(blockCount)
		plan := index.PlanReads(roots, blocks, recentStart)
		parts := slices.Concat(plan.Gaps, []index.Range{plan.Blocks})
		for _, root := range plan.Runs {
			parts = append(parts, index.GetRunID(root).GetRange().Intersect(blocks))
		}
		slices.SortFunc(parts, func(a, b index.Range) int { return int(a.First) - int(b.First) })
		next := blocks.First
		for _, part := range parts {
			if part.First != next {
				t.Fatalf("parts of %v are %v", blocks, parts)
			}
			next = part.End
		}
		hasKnownGap := slices.ContainsFunc(plan.Gaps, func(gap index.Range) bool {
			return gap.End > recentStart || len(index.SelectRuns(roots, gap.First, gap.End)) > 0
		})
		if next != blocks.End || hasKnownGap || !plan.Blocks.IsEmpty() && plan.Blocks.First < recentStart {
			t.Fatalf("plan of %v with recentStart %d is %+v", blocks, recentStart, plan)
		}
	}
}
