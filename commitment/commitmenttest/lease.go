package commitmenttest

import (
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
)

const (
	rootCount     = 3
	rootThreshold = 2
)

// DefaultExpiry is that of the first lease. It is later than any real or virtual clock of a test.
var DefaultExpiry = time.Date(2100, time.January, 1, 0, 0, 0, 0, time.UTC)

// SignLease replaces the signatures of lease with a threshold of valid ones.
func (s *Signers) SignLease(lease *commitment.Lease) {
	lease.Signatures = nil
	for index, key := range s.RootKeys[:rootThreshold] {
		lease.Signatures = append(lease.Signatures, lease.Sign(uint8(index), key))
	}
}

// replaceLease gives s.Network the next lease, which is the current one after modify.
func (s *Signers) replaceLease(modify func(*commitment.Lease)) {
	lease := *s.Network.Lease
	lease.Version++
	modify(&lease)
	s.SignLease(&lease)
	s.Network.Lease = &lease
}

func (s *Signers) clone() *Signers {
	return &Signers{Network: new(*s.Network), Keys: s.Keys, RootKeys: s.RootKeys, lastTime: s.advanceTime()}
}

// Renew returns the same signers, whose Network is a copy with the next lease: for the final hashes, until expiry.
func (s *Signers) Renew(final []commitment.Hash, expiry time.Time) *Signers {
	next := s.clone()
	next.replaceLease(func(lease *commitment.Lease) {
		lease.Tree = new(commitment.Tree).Append(final).Pin()
		lease.Expiry = expiry.Unix()
	})
	return next
}

// RotateRoots is like Renew, but the next lease differs only in its root keys, which derive from seed.
func (s *Signers) RotateRoots(seed uint64) *Signers {
	next := s.clone()
	next.Network.Roots, next.RootKeys = deriveKeys("root", seed, rootThreshold, rootCount)
	next.replaceLease(func(lease *commitment.Lease) {
		index := len(lease.Successions)
		lease.Successions = append(slices.Clip(lease.Successions), commitment.Succession{Successor: next.Network.Roots})
		lease.Version = uint32(index+1)*commitment.VersionsPerRootSet + 1
		succession := &lease.Successions[index]
		for keyIndex, key := range s.RootKeys[:rootThreshold] {
			succession.Signatures = append(succession.Signatures, lease.SignSuccession(index, uint8(keyIndex), key))
		}
	})
	return next
}

// WithoutLease returns the same signers, whose Network is a copy without root keys, as earlier releases wrote it.
func (s *Signers) WithoutLease() *Signers {
	next := s.clone()
	next.Network.SetPolicy(s.Network.Policy().WithoutLease())
	return next
}
