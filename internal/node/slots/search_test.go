package slots

import (
	"math/rand/v2"
	"testing"

	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

func TestWithholdersDoNotReduceTheFillsThatAskOwners(t *testing.T) {
	const memberCount, roundCount = 3000, 10
	random := rand.New(rand.NewPCG(1, 2))
	peers := make([]wire.Contact, roundCount*watchCount)
	for index := range peers {
		peers[index].Position = uint64(index + 1)
	}
	for _, withholdingShare := range []float64{0, 0.8} {
		askingCount := 0
		for range int(memberCount * (1 - withholdingShare)) {
			planner, offerCount := search{random: random}, 0
			for range roundCount {
				next := planner.planRound(0, offerCount, peers, memberCount)
				if next.asksOwners {
					askingCount++
				}
				offerCount += int(withholdingShare * float64(len(next.watched)))
			}
		}
		if expected := rootCount * roundCount; askingCount < expected/2 || askingCount > expected*3/2 {
			t.Errorf("with a share of %g withholding, %d fills asked the owners, expected about %d",
				withholdingShare, askingCount, expected)
		}
	}
}
