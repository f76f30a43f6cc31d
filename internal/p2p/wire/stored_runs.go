package wire

import (
	"errors"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/index"
)

// Only a node whose Status has a PageEpoch knows these requests.
const (
	typeGetBucket requestType = iota + 50
	typeListRuns
	typeOfferRun
	typePageInventory
	typeOfferPages
)

const (
	// MaxPageReferralCount bounds the contacts of a BucketReply.
	MaxPageReferralCount = 64
	// MaxPageInventoryCount positions fit one request.
	MaxPageInventoryCount = 120
	// MaxPageOfferCount pages are about 1 MB, which a slow link sends before a stream times out.
	MaxPageOfferCount = 16
)

// GetBucket asks for a bucket of a stored run of the transaction index. The answer is a BucketReply.
type GetBucket struct {
	// PageID is content.PageID of the run's root and of index.BucketRequest.Page.
	PageID content.ID
	// Prefix is the encoding of index.BucketRequest.Prefix.
	Prefix []byte
	// ReferralCount is the number of contacts to return if the node lacks the page.
	ReferralCount uint8
}

// BucketReply answers GetBucket.
type BucketReply struct {
	// Proof is for index.CheckStoredBucket. It is empty if the node lacks the page.
	Proof []byte
	// Contacts are then the nodes closest to the page that store pages, closest first.
	Contacts []Contact
}

// ListRuns asks for the signed roots of the largest saved runs, up to MaxLevel, that have a block from FirstNumber up
// to EndNumber. The answer is Runs.
type ListRuns struct {
	FirstNumber, EndNumber uint64
	MaxLevel               uint8
	// KnownProgress leaves the reply without roots unless Runs.Progress is higher. A client sends 0.
	KnownProgress uint64
}

// Runs answers ListRuns.
type Runs struct {
	// Encoded are for index.DecodeStoredRoot, newest first. If there are MaxRootReplyCount, older ones may exist.
	Encoded [][]byte
	// Progress is the sum over the node's largest runs of the level times the block count. Each saved run raises it.
	Progress uint64
}

// OfferRun passes the signed root of a saved run to a node. The answer is Runs, without roots.
type OfferRun struct {
	Encoded []byte
}

// PageInventory asks which of some pages a node holds. The answer is HeldPages.
type PageInventory struct {
	Positions []uint64
}

// OfferPages opens a stream, on which Count frames with an encoded index.Page follow. The answer is HeldPages.
type OfferPages struct {
	Count uint8
}

// HeldPages answers PageInventory and OfferPages. It is only a claim.
type HeldPages struct {
	// Held contains the index in the request of each page that the node holds.
	Held PartSet
	// HasCapacity is true if the node would accept a further page.
	HasCapacity bool
}

func (*GetBucket) getType() requestType     { return typeGetBucket }
func (*ListRuns) getType() requestType      { return typeListRuns }
func (*OfferRun) getType() requestType      { return typeOfferRun }
func (*PageInventory) getType() requestType { return typePageInventory }
func (*OfferPages) getType() requestType    { return typeOfferPages }

func (m *PageInventory) checkLimits() error {
	return checkCount("position", len(m.Positions), MaxPageInventoryCount)
}

func (m *OfferPages) checkLimits() error { return checkCount("page", int(m.Count), MaxPageOfferCount) }

func (m *GetBucket) checkLimits() error {
	_, err := index.DecodePrefix(m.Prefix)
	return errors.Join(err, checkCount("referral", int(m.ReferralCount), MaxPageReferralCount))
}

func (m *BucketReply) checkLimits() error {
	return errors.Join(
		checkCount("proof byte", len(m.Proof), index.MaxStoredProofSize),
		checkCount("contact", len(m.Contacts), MaxPageReferralCount),
	)
}

func (m *Runs) checkLimits() error { return checkCount("root", len(m.Encoded), MaxRootReplyCount) }

// ComputeRunProgress returns the Runs.Progress of roots, which do not overlap.
func ComputeRunProgress(roots []*commitment.RunRoot) (progress uint64) {
	for _, root := range roots {
		progress += uint64(root.Level) << root.Level
	}
	return progress
}
