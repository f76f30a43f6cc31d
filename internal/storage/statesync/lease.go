package statesync

import (
	"errors"
	"fmt"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/store"
)

// leaseBlobName holds the highest lease, unless that is the network file's.
const leaseBlobName = "lease"

// GetLeaseVersion returns the version of the highest lease, or 0 if the network file has no root keys.
func (k *Keeper) GetLeaseVersion() uint32 { return k.Signers.GetPolicy().GetLeaseVersion() }

// retirement is whether a lease has retired a state.
type retirement struct {
	state     *commitment.State
	lease     *commitment.Lease
	isRetired bool
}

// IsRetired reports whether the lease has taken the authority from the state: it names other signers, or another root.
func (k *Keeper) IsRetired() bool {
	state := k.GetState()
	policy := k.Signers.GetPolicy()
	known := k.retirement.Load()
	if known == nil || known.state != state || known.lease != policy.Lease {
		known = &retirement{state, policy.Lease, policy.Lease != nil && state.IsRetiredBy(policy)}
		k.retirement.Store(known)
	}
	return known.isRetired
}

// GetVersion returns the version that a checkpoint must exceed to be of interest. That of
// a retired state is zero, because leaked keys may have signed any size and time.
func (k *Keeper) GetVersion() commitment.Version {
	if k.IsRetired() {
		return commitment.Version{}
	}
	return k.GetState().Version()
}

// AnswerGetLease answers a client's GetLease.
func (k *Keeper) AnswerGetLease(request *wire.GetLease) *wire.LeaseReply {
	lease := k.Signers.GetPolicy().Lease
	return &wire.LeaseReply{Version: lease.GetVersion(), Encoded: encodeHigherLease(lease, request.KnownVersion)}
}

func encodeHigherLease(lease *commitment.Lease, knownVersion uint32) []byte {
	if lease.GetVersion() <= knownVersion {
		return nil
	}
	return lease.Encode()
}

// AdoptLease verifies an encoded lease. If that is higher, it stores it and calls the keeper's onChange.
func (k *Keeper) AdoptLease(encoded []byte) error {
	knownVersion := k.GetLeaseVersion()
	if err := k.Signers.AdoptLease(encoded); err != nil || k.GetLeaseVersion() == knownVersion {
		return err
	}
	_ = k.Persist() // The sender is not at fault, and the next call reports the error.
	k.onChange(k.GetState())
	return nil
}

// loadLease must precede the first state, whose signers the lease names.
func (k *Keeper) loadLease() error {
	encoded, err := k.store.ReadMetadata(leaseBlobName)
	if err == nil {
		err = k.Signers.AdoptLease(encoded)
	}
	k.durable.leaseVersion = k.GetLeaseVersion()
	if err != nil && !errors.Is(err, store.ErrNotFound) {
		return fmt.Errorf("load lease: %w", err)
	}
	return nil
}

// persistLease requires persistMutex.
func (k *Keeper) persistLease() error {
	lease := k.Signers.GetPolicy().Lease
	if lease.GetVersion() == k.durable.leaseVersion {
		return nil
	}
	if err := k.store.WriteMetadata(leaseBlobName, lease.Encode()); err != nil {
		return fmt.Errorf("persist lease %d: %w", lease.Version, err)
	}
	k.durable.leaseVersion = lease.Version
	return nil
}
