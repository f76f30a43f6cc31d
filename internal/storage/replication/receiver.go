package replication

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/record"
	"github.com/nuvola-mesh/nuvola/internal/storage/store"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// ErrRejected means that the sender of an offer sent a record or a state that fails verification.
// It is proof of forgery only if the error also matches content.ErrForged.
var ErrRejected = errors.New("rejected offer")

// Receiver answers offers, challenges and inventories for a node. It is safe for concurrent use.
type Receiver struct {
	inventoryServer
	// ReceivedBytes and StoredBytes count the header and payload bytes of offered records.
	ReceivedBytes, StoredBytes atomic.Uint64
	// Forwarder, if set before the first offer, passes published records on.
	Forwarder *Forwarder

	archive      *Archive
	getStatus    func() wire.Status
	networkID    [32]byte
	admission    admission
	decodeBudget *decodeBudget
}

// NewReceiver returns the receiver of the node with the given archive and status.
func NewReceiver(archive *Archive, networkID [32]byte, getStatus func() wire.Status) *Receiver {
	suspensionEnds, _ := simplelru.NewLRU[netip.AddrPort, time.Time](maxSuspendedSenders, nil)
	return &Receiver{
		archive: archive, getStatus: getStatus, networkID: networkID,
		decodeBudget:    newDecodeBudget(),
		inventoryServer: inventoryServer{archive: archive, getStatus: getStatus, firstLogID: rand.Uint32()},
		admission: admission{
			archive: archive, claims: make(map[*claim]struct{}), byID: make(map[content.ID]*claim),
			suspensionEnds: suspensionEnds,
		},
	}
}

// ReceiveOffer runs the receiving side of an offer on a stream that enforces progress.
func (r *Receiver) ReceiveOffer(offer *wire.Offer, stream transport.Stream) error {
	reply := &wire.OfferReply{Status: r.getStatus(), NeedsState: offer.Version.IsNewerThan(r.archive.GetState().Version())}
	reply.NeedsState = reply.NeedsState || offer.IsPublished && r.archive.Keeper.IsRetired()
	verdicts, granted := r.admission.decideVerdicts(offer, stream.RemoteAddress(), reply.Status, time.Now())
	releaseClaim := sync.OnceFunc(func() { r.admission.releaseClaim(granted, time.Now()) })
	defer releaseClaim()
	stream, reply.Verdicts = bufferedStream{Stream: stream, admission: &r.admission, granted: granted}, verdicts
	reply.AcceptsLargeReceipts = true
	reply.CanForward = offer.IsPublished && r.Forwarder != nil && r.Forwarder.CanForward()
	if reply.NeedsState && offer.HasStatement {
		reply.BaseRoot = r.archive.GetState().BaseRoot()
	}
	if err := wire.WriteMessage(stream, reply); err != nil {
		return err
	}
	if reply.NeedsState {
		if err := r.receiveState(stream, offer.HasStatement); err != nil {
			return err
		}
	}
	// A bridge ends its range on the version in this confirmation, and no record's write stores that.
	if len(offer.Items) == 0 && r.archive.Keeper.HasVolatileFinality() {
		if err := r.archive.Keeper.Persist(); err != nil {
			return err
		}
	}
	challenge := &wire.Challenge{Nonce: offer.Nonce}
	isRestoring := make(map[content.ID]bool, len(offer.Items))
	for _, item := range offer.Items {
		challenge.IDs, isRestoring[item.ID] = append(challenge.IDs, item.ID), item.IsRestoring
	}
	proofs := make([][]byte, len(offer.Items))
	records, err := r.receiveRecords(stream, offer, verdicts, proofs)
	r.admission.retainClaim(granted)
	// What arrived before a failure is verified, and worth keeping. A failed write
	// starts a write fault in the store, during which admission declines offers.
	for index, writeErr := range r.archive.WriteOutsideReserve(records, isRestoring) {
		if writeErr == nil {
			r.StoredBytes.Add(uint64(records[index].GetSize()))
			if isRestoring[records[index].ID()] {
				r.archive.Restoration.recordProgress(records[index].GetSize(), time.Now())
			}
		} else if refused := records[index]; errors.Is(writeErr, store.ErrFull) && !refused.IsTile {
			r.archive.requestSpace(refused.ID(), len(refused.Encode()), time.Now())
		}
	}
	for index, item := range offer.Items {
		if reply.CanForward && item.IsForwardable && proofs[index] != nil {
			r.Forwarder.addPermit(item.ID, stream.RemoteAddress(), time.Now())
		}
	}
	releaseClaim() // The sender can delay the confirmation.
	if err != nil && !mayNeedUpgrade(err) {
		return err
	}
	return cmp.Or(wire.WriteMessage(stream, r.buildConfirmation(challenge, proofs, stream.RemoteAddress())), err)
}

func (r *Receiver) receiveState(stream transport.Stream, hasStatement bool) (err error) {
	message := new(wire.State)
	if hasStatement {
		err = wire.ReadMessage(stream, wire.MaxStateSize, message)
	} else {
		message.Delta, err = wire.ReadFrame(stream, wire.MaxStateSize)
	}
	if err != nil {
		return err
	}
	if err = r.archive.Keeper.Apply(message); err != nil && !errors.Is(err, commitment.ErrIncomplete) {
		return fmt.Errorf("%w: %w", ErrRejected, err)
	}
	return err
}

// mayNeedUpgrade reports whether err concerns one block, which may be of an unknown fork.
func mayNeedUpgrade(err error) bool {
	return errors.Is(err, ledger.ErrUpgradeRequired) || errors.As(err, new(*content.DisputedError))
}

// receiveRecords reads and verifies the requested records, and fills in their storage proofs.
// It skips a block that may be of an unknown fork, and returns its error after the other records.
func (r *Receiver) receiveRecords(stream transport.Stream, offer *wire.Offer, verdicts []wire.Verdict, proofs [][]byte) (records []*record.Record, upgradeErr error) {
	for index, item := range offer.Items {
		if verdicts[index] != wire.VerdictSend {
			continue
		}
		encoded, err := wire.ReadFrame(stream, int(item.Size))
		if err != nil {
			return records, err
		}
		if len(encoded) == 0 {
			continue
		}
		verified, proof, err := r.verifyRecord(stream.RemoteAddress(), item.ID, encoded, offer.Nonce)
		if errors.Is(err, record.ErrUncommitted) {
			continue
		}
		if mayNeedUpgrade(err) {
			upgradeErr = fmt.Errorf("%w: %w", ErrRejected, err)
			continue
		}
		if err != nil {
			return records, fmt.Errorf("%w: %w", ErrRejected, err)
		}
		records, proofs[index] = append(records, verified), proof
	}
	return records, upgradeErr
}

// verifyRecord returns the verified record and its storage proof. The decompressed bytes do not outlive the call.
func (r *Receiver) verifyRecord(from netip.AddrPort, expectedID content.ID, encoded []byte, nonce wire.Nonce) (*record.Record, []byte, error) {
	received, err := record.Decode(encoded)
	if err != nil {
		return nil, nil, err
	}
	r.ReceivedBytes.Add(uint64(received.GetSize()))
	if id := received.ID(); id != expectedID {
		return nil, nil, fmt.Errorf("%w: record has ID %v, expected %v", content.ErrForged, id, expectedID)
	}
	defer r.decodeBudget.acquireBytes(from, getDecodedSize(received))()
	verified, canonical, err := received.Verify(r.archive.GetState())
	if err != nil {
		return nil, nil, err
	}
	return verified, canonical.ProveStorage(nonce, r.archive.NodeID()), nil
}

// AnswerChallenge reads the challenged records from disk and confirms those within the radius.
func (r *Receiver) AnswerChallenge(challenge *wire.Challenge, from netip.AddrPort) *wire.Confirmation {
	return r.buildConfirmation(challenge, make([][]byte, len(challenge.IDs)), from)
}

// buildConfirmation signs a proof for each record that is durable and within the radius.
// proofs holds those that are already computed. A hand-off relies on the radius
// being checked after the request arrived: a node that has shrunk its radius in
// order to evict a record must never confirm it.
func (r *Receiver) buildConfirmation(challenge *wire.Challenge, proofs [][]byte, from netip.AddrPort) *wire.Confirmation {
	status := r.getStatus()
	flags, lossEpoch, hasReadError := status.Flags, status.LossEpoch, false
	for index, id := range challenge.IDs {
		switch {
		case status.Flags.Has(wire.FlagSyncing|wire.FlagLeaving) || !r.archive.IsConfirmable(id):
			proofs[index] = nil
		case proofs[index] == nil && slices.Index(challenge.IDs, id) == index:
			if proof, err := r.proveStoredRecord(from, id, challenge.Nonce); err == nil {
				proofs[index] = proof
			} else if isResourceError(err) {
				flags |= wire.FlagSyncing // This asks for a retry, and voids all proofs.
			} else if r.archive.Has(id) {
				r.archive.withdrawUnreadable(id)
				hasReadError = true
			}
		}
	}
	if hasReadError && !slices.ContainsFunc(proofs, func(proof []byte) bool { return proof != nil }) {
		flags |= wire.FlagSyncing // The whole disk may be failing for a while, and no proof is lost.
	}
	// The status must explain every missing proof, so it includes a radius or an
	// epoch that changed during the reads. Otherwise the challenger bans this node.
	status = r.getStatus()
	status.Flags |= flags & (wire.FlagSyncing | wire.FlagLeaving)
	status.LossEpoch = lossEpoch // A loss during the reads must void the proofs at the next heartbeat.
	return record.SignConfirmation(r.archive.PrivateKey(), r.networkID, status, challenge, proofs)
}

// proveStoredRecord reads the disk outside the decode budget, so that a slow read delays no other.
func (r *Receiver) proveStoredRecord(from netip.AddrPort, id content.ID, nonce wire.Nonce) ([]byte, error) {
	stored, err := r.archive.ReadRecord(id)
	if err != nil {
		return nil, err
	}
	defer r.decodeBudget.acquireBytes(from, getDecodedSize(stored))()
	canonical, err := stored.Decompress()
	if err != nil {
		return nil, err
	}
	return canonical.ProveStorage(nonce, r.archive.NodeID()), nil
}

// bufferedStream charges the bytes that an offer has made the node hold in memory to its claim.
type bufferedStream struct {
	transport.Stream
	admission *admission
	granted   *claim
}

func (s bufferedStream) Read(buffer []byte) (int, error) {
	count, err := s.Stream.Read(buffer)
	if !s.admission.chargeBufferedBytes(s.granted, count) {
		return count, errors.New("too many offered bytes are buffered")
	}
	return count, err
}
