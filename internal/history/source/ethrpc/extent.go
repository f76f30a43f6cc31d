package ethrpc

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/internal/history/source"
)

// extentLifetime limits polling to once a second, a small part of a 12 s
// block interval and of a provider's quota.
const extentLifetime = time.Second

// Any refusal of eth_syncing that lasts for refusalPeriod means that the server lacks the method.
const refusalPeriod = 30 * time.Second

// GetExtent implements source.Source. The result was requested at most 1 s before the call.
func (s *Source) GetExtent(ctx context.Context) (source.Extent, error) {
	s.extentMutex.Lock()
	defer s.extentMutex.Unlock()
	if startTime := time.Now(); startTime.After(s.extentExpiry) {
		extent, err := s.fetchExtent(ctx)
		if err != nil {
			return source.Extent{}, err
		}
		extent.HasUnknownFork = s.hasUnknownFork.Load()
		s.extent, s.extentExpiry = extent, startTime.Add(extentLifetime)
	}
	return s.extent, nil
}

// fetchExtent asks for the sync status in every poll, because a failover can add or remove the method.
func (s *Source) fetchExtent(ctx context.Context) (source.Extent, error) {
	extent, err := s.fetchExtentBatch(ctx, nil)
	if err == nil {
		s.wasSyncing, s.refusalTime = extent.IsSyncing, time.Time{}
	}
	failure, isCallError := errors.AsType[*callError](err)
	if !isCallError || !errors.Is(err, source.ErrRefused) {
		return extent, err
	}
	s.refusalTime = cmp.Or(s.refusalTime, time.Now())
	maySync := s.wasSyncing || !failure.isUnsupported && time.Since(s.refusalTime) < refusalPeriod
	return s.fetchExtentBatch(ctx, &syncReply{isObject: maySync})
}

// fetchExtentBatch sends its calls as one batch, which a load balancer usually gives to one server.
// It asks for the sync status only if assumedStatus is nil.
func (s *Source) fetchExtentBatch(ctx context.Context, assumedStatus *syncReply) (source.Extent, error) {
	var finalized headerReply
	var status syncReply
	var head hexutil.Uint64
	var calls []*call
	finalizedCall := newCall(&finalized, "eth_getBlockByNumber", "finalized", false)
	if s.options.Confirmations == nil {
		calls = append(calls, finalizedCall)
	}
	if assumedStatus == nil {
		calls = append(calls, newCall(&status, "eth_syncing"))
	} else {
		status = *assumedStatus
	}
	err := s.caller.executeCalls(ctx, append(calls, newCall(&head, "eth_blockNumber"))...)
	if failure, ok := errors.AsType[*callError](err); ok && failure.call == finalizedCall && failure.isErrorReply {
		err = fmt.Errorf("%w (%w); if the ledger never finalizes blocks, pass --confirmations N to treat blocks at least N below the head as final", err, source.ErrTransient)
	}
	if err != nil {
		return source.Extent{}, err
	}
	extent := source.Extent{BlockCount: uint64(head) + 1}
	if extent.IsSyncing, err = s.checkSyncStatus(ctx, status, uint64(head)); err != nil {
		return source.Extent{}, err
	}
	if s.options.Confirmations != nil {
		return s.applyConfirmations(ctx, extent)
	}
	if err := s.confirmHeaders(ctx, &finalized); err != nil {
		return source.Extent{}, markTransient(err)
	}
	extent.FinalCount, extent.FinalHash = finalized.number+1, finalized.hash
	if extent.FinalCount > extent.BlockCount {
		extent.BlockCount, extent.IsSyncing = extent.FinalCount, true
	}
	return extent, nil
}

// checkSyncStatus reports whether status shows that the server lacks blocks. Some clients
// report each import, or their indexing, as syncing, and reth reports no highest block.
func (s *Source) checkSyncStatus(ctx context.Context, status syncReply, head uint64) (bool, error) {
	if !status.isObject || status.HighestBlock.value.Uint64() > head+1 {
		return status.isObject, nil
	}
	replies, err := s.readHeaders(ctx, head, 1)
	if err != nil {
		return false, markTransient(err)
	}
	return time.Since(time.Unix(int64(replies[0].time), 0)) >= commitment.PendingAge, nil
}

func (s *Source) applyConfirmations(ctx context.Context, extent source.Extent) (source.Extent, error) {
	extent.FinalCount = extent.BlockCount - min(*s.options.Confirmations, extent.BlockCount)
	if extent.FinalCount == 0 {
		return extent, nil
	}
	replies, err := s.readHeaders(ctx, extent.FinalCount-1, 1)
	if err != nil {
		return source.Extent{}, markTransient(err)
	}
	extent.FinalHash = replies[0].hash
	return extent, nil
}

// markTransient wraps the error, if any, of reading a block that the endpoint has just reported.
func markTransient(err error) error {
	if err == nil || errors.Is(err, source.ErrTransient) {
		return err
	}
	return fmt.Errorf("%w (%w)", err, source.ErrTransient)
}
