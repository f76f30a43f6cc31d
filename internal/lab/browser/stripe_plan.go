package browser

import (
	"slices"

	"github.com/nuvola-mesh/nuvola/internal/node/gateway"
)

// lagFactor is that of sdk/js/src/mesh/stripe-plan.ts, which gives its reason and the rules.
const lagFactor = 7

// stripe is the state of the chunks whose index has one remainder.
type stripe struct {
	// holder is the index of the holder that sends the stripe.
	holder int
	// nextChunk is the first chunk that has yet to arrive.
	nextChunk    int
	receivedSize int
}

// stripePlan decides which holder sends which stripe. At first holder i sends stripe i. It does no I/O.
type stripePlan struct {
	chunkCount int
	stripes    []stripe
	// hasFailed is indexed by holder.
	hasFailed []bool
}

func newStripePlan(payloadSize, holderCount int) *stripePlan {
	plan := &stripePlan{
		chunkCount: (payloadSize + gateway.ChunkSize - 1) / gateway.ChunkSize,
		hasFailed:  make([]bool, holderCount),
	}
	for index := range holderCount {
		plan.stripes = append(plan.stripes, stripe{holder: index, nextChunk: index})
	}
	return plan
}

func (p *stripePlan) recordChunk(stripeIndex int) {
	p.stripes[stripeIndex].nextChunk += len(p.stripes)
	p.stripes[stripeIndex].receivedSize += gateway.ChunkSize
}

func (p *stripePlan) isHopeless() bool { return !slices.Contains(p.hasFailed, false) }

// moveStripes gives the stripes of failed and lagging holders to the leading one, and returns their indexes.
func (p *stripePlan) moveStripes() (moved []int) {
	var leader stripe
	for _, candidate := range p.stripes {
		if !p.hasFailed[candidate.holder] && candidate.receivedSize > leader.receivedSize {
			leader = candidate
		}
	}
	for index, other := range p.stripes {
		if leader.receivedSize == 0 || other.holder == leader.holder || other.nextChunk >= p.chunkCount {
			continue
		}
		isLagging := leader.receivedSize >= gateway.MinStripeSize && lagFactor*other.receivedSize < leader.receivedSize
		if isLagging || p.hasFailed[other.holder] {
			p.hasFailed[other.holder] = true
			p.stripes[index].holder = leader.holder
			moved = append(moved, index)
		}
	}
	return moved
}
