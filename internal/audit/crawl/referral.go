package crawl

import (
	"math"
	"slices"

	"github.com/nuvola-mesh/nuvola/internal/p2p/routing"
)

const (
	// minReferralCount peers must list a contact for it to be accepted unprobed.
	minReferralCount = 2
	// A discredited reply is restored if 1 in sampleAnswerDivisor of sampleSize
	// random contacts answers. Its score alone is biased: the requests for one
	// region go to adjacent IDs, which one outage can silence together.
	sampleSize          = 16
	sampleAnswerDivisor = 4
)

// candidate is a contact that a crawl has learned.
type candidate struct {
	Node
	isSeed bool
	// isSilent is true once a request was overdue or failed before any answer.
	isSilent bool
	// referrals are the replies that list the contact, at most one for each peer.
	referrals []*referral
	// endorsement is set only if the node has several contacts.
	endorsement endorsement
}

// referral is the contacts of one reply.
type referral struct {
	source   query
	contacts []*candidate
	score    routing.ReferralScore
	// A referral is suspended from when its score is first discredited until its sample passes.
	isSampled, isSuspended bool
	sample                 []*candidate
}

// getConfidence ranks the node's own answer above any number of referrals.
func (c *candidate) getConfidence() (confidence int) {
	if c.Status != nil {
		return math.MaxInt
	}
	for _, listing := range c.referrals {
		if !listing.isSuspended {
			confidence++
		}
	}
	return confidence
}

func (c *candidate) hasOutcome() bool {
	return c.Status != nil || c.isSilent
}

// addContact records that the reply lists entry, unless its sender has listed it before.
func (r *referral) addContact(entry *candidate) {
	if !slices.ContainsFunc(entry.referrals, func(other *referral) bool { return other.source.peer.Position == r.source.peer.Position }) {
		r.contacts = append(r.contacts, entry)
		entry.referrals = append(entry.referrals, r)
	}
}

// updateSuspension suspends or restores the referral, and reports whether it did either.
func (r *referral) updateSuspension() (isChanged bool) {
	if !r.isSampled && r.score.IsDiscredited() {
		r.isSampled = true
		r.sample = routing.SampleSlice(slices.DeleteFunc(r.contacts, (*candidate).hasOutcome), sampleSize)
		r.contacts = nil
	}
	answeredCount := 0
	for _, entry := range r.sample {
		if entry.Status != nil {
			answeredCount++
		}
	}
	wasSuspended := r.isSuspended
	r.isSuspended = answeredCount*sampleAnswerDivisor < len(r.sample)
	return r.isSuspended != wasSuspended
}
