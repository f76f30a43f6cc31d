package statesync

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport/quicstream"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

const (
	// shardProbeCount neighbors are asked at once, so that a shard spreads from 1 of 200 in about 4 rounds.
	shardProbeCount = 8
	// maxShardUploads bounds the encoded shards in memory. Each has 1.3 MB at 21 million blocks.
	maxShardUploads = 4
)

// ShardReport is a node's unverified answer to ProbeShards.
type ShardReport struct {
	Peer wire.Contact
	wire.ShardStatus
}

// ProbeShards asks all peers at once which shards they have and need. It returns the answers in order of arrival.
func ProbeShards(ctx context.Context, endpoint *transport.Endpoint, peers []wire.Contact) (reports []ShardReport) {
	ctx, cancel := context.WithTimeout(ctx, 2*probeTimeout) // The first round trip may only validate the address.
	defer cancel()
	var probes sync.WaitGroup
	var mutex sync.Mutex
	for _, peer := range peers {
		probes.Go(func() {
			if report := (ShardReport{Peer: peer}); endpoint.Exchange(ctx, peer, new(wire.GetShards), &report.ShardStatus) == nil {
				mutex.Lock()
				defer mutex.Unlock()
				reports = append(reports, report)
			}
		})
	}
	probes.Wait()
	return reports
}

// OfferShards sends peer shards of index, and waits until it has verified them.
func OfferShards(ctx context.Context, streams *quicstream.Streams, peer wire.Contact, index *commitment.Index, shards []uint8) error {
	offer := wire.OfferShards{Size: index.Size(), Shards: shards}
	stream, err := streams.Open(ctx, peer, &offer)
	if err != nil {
		return err
	}
	defer stream.Close()
	paced := transport.EnforceProgress(ctx, stream, nil)
	if err := writeShards(paced, index, wire.GetShards(offer)); err != nil {
		return err
	}
	return wire.ReadMessage(paced, wire.MaxControlFrameSize, new(wire.ShardStatus))
}

// writeShards writes the frames that follow a GetShards or OfferShards.
func writeShards(stream io.Writer, index *commitment.Index, list wire.GetShards) error {
	for _, shard := range list.Shards {
		if list.Size > index.Size() || !index.HasShard(shard) {
			return errOtherSize
		}
		if err := wire.WriteFrame(stream, index.EncodeShard(shard, list.Size)); err != nil {
			return err
		}
	}
	return nil
}

// ShardSyncer exchanges the shards of a Slice with neighbors and bridges.
type ShardSyncer struct {
	*Slice
	syncer  *Syncer
	uploads *transport.Quota
	// offerMutex admits one offer at a time, which bounds the unverified bytes in memory.
	offerMutex sync.Mutex
}

// NewShardSyncer returns a syncer of slice that uses the peers and sockets of syncer.
func NewShardSyncer(slice *Slice, syncer *Syncer) *ShardSyncer {
	return &ShardSyncer{Slice: slice, syncer: syncer, uploads: transport.NewQuota(maxShardUploads, maxShardUploads/2)}
}

// Run pulls missing shards from neighbors until ctx ends.
func (s *ShardSyncer) Run(ctx context.Context) {
	s.keeper.searchWhileMissing(ctx, func() bool { return len(s.UpdateStatus().Missing) > 0 }, func() {
		bitCount := s.computePrefixBits(s.neighborhood.GetDepth(), s.index.Load().Size())
		neighbors := s.syncer.table.SamplePeers(s.neighborhood.GetPosition(), bitCount, shardProbeCount, time.Now())
		for _, report := range ProbeShards(ctx, s.syncer.endpoint, neighbors) {
			if err := s.pullShards(ctx, report); errors.Is(err, commitment.ErrMismatch) {
				s.syncer.reject(report.Peer, err)
			}
		}
	})
}

func (s *ShardSyncer) pullShards(ctx context.Context, source ShardReport) error {
	status := s.UpdateStatus()
	request := wire.GetShards{Size: status.Size, Shards: slices.DeleteFunc(status.Missing, func(shard uint8) bool { return !slices.Contains(source.Held, shard) })}
	if len(request.Shards) == 0 || source.Size < request.Size {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, pullTimeout)
	defer cancel()
	stream, err := s.syncer.streams.Open(ctx, source.Peer, &request)
	if err != nil {
		return err
	}
	defer stream.Close()
	return s.readShards(transport.EnforceProgress(ctx, stream, nil), request)
}

func (s *ShardSyncer) readShards(stream io.Reader, list wire.GetShards) error {
	for _, shard := range list.Shards {
		encoded, err := wire.ReadFrame(stream, int(min(list.Size*commitment.IndexEntrySize, s.maxSize)))
		if err != nil {
			return err
		}
		if err := s.addShard(list.Size, shard, encoded); err != nil {
			return err
		}
	}
	return nil
}

// ServeShards answers request on a stream that enforces progress. Without capacity it sends nothing.
func (s *ShardSyncer) ServeShards(request *wire.GetShards, stream transport.Stream) {
	if from := stream.RemoteAddress(); s.uploads.TryAcquire(from) {
		defer s.uploads.Release(from)
		_ = writeShards(stream, s.index.Load(), *request) // The requester turns to another neighbor.
	}
}

// ReceiveShards takes an offer on a stream that enforces progress, if the node needs any of its shards.
func (s *ShardSyncer) ReceiveShards(offer *wire.OfferShards, stream io.ReadWriter) error {
	status := s.UpdateStatus()
	isNeeded := slices.ContainsFunc(offer.Shards, func(shard uint8) bool { return slices.Contains(status.Missing, shard) })
	if offer.Size != status.Size || !isNeeded || !s.offerMutex.TryLock() {
		return nil
	}
	defer s.offerMutex.Unlock()
	if err := s.readShards(stream, wire.GetShards(*offer)); err != nil {
		return err
	}
	return wire.WriteMessage(stream, s.UpdateStatus())
}
