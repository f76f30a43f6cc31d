package repair

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/p2p/liveness"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/placement"
	"github.com/nuvola-mesh/nuvola/internal/storage/replication"
	"github.com/nuvola-mesh/nuvola/network"
)

// This file establishes the conditions under which package handoff may delete a record.

const (
	// challengeSize records are read from a slow disk before a request is repeated.
	challengeSize = 8
	// confirmationLifetime ends a batch on a slow disk, because a holder can lose a copy without noticing it.
	confirmationLifetime = time.Minute
	// A deletion that frees no needed space requires up to optionalProofCount proofs, so that
	// the record stays saved even if holders fail between their latest heartbeat and the deletion.
	optionalProofCount = 12
	// An overload makes checks fail and leaves surplus, so their pings could sustain it. Each ping therefore
	// delays the next check: by optionalPingDelay among optional ones, and by failedPingDelay after any that has timed out.
	optionalPingDelay, failedPingDelay = 500 * time.Millisecond, 50 * time.Millisecond
)

var (
	errMissedHeartbeat = errors.New("the holder confirmed a record, and then did not answer heartbeats in time")
	errVoidProof       = errors.New("the holder confirmed a record, and then withdrew it or reported a loss")
)

// HolderCheck is the challenges that show whether records are saved without the node.
type HolderCheck struct {
	// IDs are the records that enough other nodes are believed to hold.
	IDs []content.ID

	isOptional bool
	// requiredCount is the number of proofs for each record.
	requiredCount int
	repairer      *Repairer
	records       map[content.ID]*checkedRecord
	// pendingConfirmers have confirmed a record, and have no result from recordHeartbeats yet.
	pendingConfirmers map[wire.Contact]recipient
}

type checkedRecord struct {
	item replication.Item
	// unaskedHolders are closest first.
	unaskedHolders []recipient
	proofs         []storageProof
}

func (c *checkedRecord) listConfirmers() (confirmers []wire.Contact) {
	for _, proof := range c.proofs {
		confirmers = append(confirmers, proof.signer)
	}
	return confirmers
}

// PlanHolderCheck lists the other holders of each record at distances. It lists no record while the
// previous check delays this one. isOptional means that the node does not need the space.
func (r *Repairer) PlanHolderCheck(distances []uint64, isOptional bool) *HolderCheck {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	check := &HolderCheck{isOptional: isOptional, repairer: r, records: make(map[content.ID]*checkedRecord), pendingConfirmers: make(map[wire.Contact]recipient)}
	if now := time.Now(); now.Before(r.nextCheckTime) || isOptional && (now.Before(r.nextOptionalCheckTime) || liveness.IsEndpointLate(r.Endpoint)) {
		return check
	}
	if check.requiredCount = network.SavedCopies; isOptional {
		check.requiredCount = min(optionalProofCount, r.GetSummary().Neighborhood.TargetCopies)
	}
	for _, distance := range distances {
		if holders := r.listOtherHolders(distance); len(holders) >= check.requiredCount {
			for _, entry := range r.listEntries(distance) {
				check.IDs = append(check.IDs, entry.ID)
				check.records[entry.ID] = &checkedRecord{item: r.Archive.NewItem(entry), unaskedHolders: slices.Clone(holders)}
			}
		}
	}
	return check
}

func (r *Repairer) listOtherHolders(distance uint64) (holders []recipient) {
	neighborhood := r.replanRecord(distance)
	if neighborhood == nil {
		// The next pass explores the record's region again.
		if found, slot := r.pages.findRecord(distance); slot >= 0 {
			found.records[slot].remotePlanTime, found.dueTime, r.nextPassTime = 0, time.Time{}, time.Time{}
		}
		return nil
	}
	for _, index := range neighborhood.plan.Holders {
		if known := neighborhood.partners[index]; known != nil {
			holders = append(holders, known.getRecipient())
		}
	}
	return holders
}

// DeleteRecords collects confirmations, and calls deleteRecord for each confirmed record at an instant at which
// all of its proofs are current. It ends after heartbeatTimeout without such an instant.
func (c *HolderCheck) DeleteRecords(ctx context.Context, deleteRecord func(content.ID)) {
	remaining := c.collectConfirmations(ctx)
	if len(remaining) == 0 {
		return
	}
	startTime := time.Now()
	monitor := newHeartbeats(ctx, c.repairer.Endpoint)
	for _, id := range remaining {
		monitor.addProofs(c.records[id].proofs)
	}
	monitor.startPings()
	isValid := func() bool {
		isPostponed := c.isOptional && liveness.IsEndpointLate(c.repairer.Endpoint) || c.repairer.GetSummary().IsCutOff
		return ctx.Err() == nil && !isPostponed && measureAge(startTime) <= confirmationLifetime
	}
	var withdrawers []wire.Contact
	// The first deletion needs two exchanges in a row: a ping and an inventory.
	deadline := startTime.Add(2 * heartbeatTimeout)
	for len(remaining) > 0 && isValid() && time.Now().Before(deadline) {
		monitor.awaitAnswer()
		remaining = slices.DeleteFunc(remaining, func(id content.ID) bool {
			checked := c.records[id]
			pending, void := monitor.listUnusableSigners(checked.proofs)
			switch {
			case len(void) > 0:
				withdrawers = append(withdrawers, void...)
			case len(pending) > 0 || !isValid():
				return false
			default:
				deleteRecord(id)
				c.recordHeartbeats(ctx, checked.listConfirmers(), nil)
				deadline = time.Now().Add(heartbeatTimeout)
			}
			monitor.removeProofs(checked.proofs)
			return true
		})
	}
	hasTimedOut := len(remaining) > 0 && isValid()
	var silent []wire.Contact
	for _, id := range remaining {
		pending, _ := monitor.listUnusableSigners(c.records[id].proofs)
		silent = append(silent, pending...)
	}
	c.delayNextCheck(monitor.stopPings(), hasTimedOut)
	if hasTimedOut {
		c.recordHeartbeats(ctx, silent, errMissedHeartbeat)
	}
	c.recordHeartbeats(ctx, withdrawers, errVoidProof)
}

func (c *HolderCheck) delayNextCheck(pingCount int64, hasTimedOut bool) {
	r := c.repairer
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.nextOptionalCheckTime = time.Now().Add(time.Duration(pingCount) * optionalPingDelay); hasTimedOut {
		r.nextCheckTime = time.Now().Add(time.Duration(pingCount) * failedPingDelay)
	}
}

// recordHeartbeats records one result for each confirmer in a check. Otherwise a
// holder that confirms and then ignores pings could block a deletion forever.
func (c *HolderCheck) recordHeartbeats(ctx context.Context, confirmers []wire.Contact, result error) {
	var probes sync.WaitGroup
	for _, contact := range confirmers {
		if confirmer, isFound := c.pendingConfirmers[contact]; isFound {
			delete(c.pendingConfirmers, contact)
			probes.Go(func() { c.repairer.recordResult(ctx, confirmer, taskHeartbeat, result) })
		}
	}
	probes.Wait()
}

// collectConfirmations returns the records for which requiredCount holders sign a storage
// proof now. It asks the closest holders, and the next closest for each one that fails.
func (c *HolderCheck) collectConfirmations(ctx context.Context) []content.ID {
	for itemsByHolder := c.takeRound(); len(itemsByHolder) > 0; itemsByHolder = c.takeRound() {
		var challenges sync.WaitGroup
		var mutex sync.Mutex
		for holder, items := range itemsByHolder {
			challenges.Go(func() {
				confirmed, err := c.repairer.challengeHolder(ctx, holder, items)
				c.repairer.recordResult(ctx, holder, taskChallenge, err)
				mutex.Lock()
				defer mutex.Unlock()
				for id, proof := range confirmed {
					c.records[id].proofs, c.pendingConfirmers[holder.Contact] = append(c.records[id].proofs, proof), holder
				}
			})
		}
		challenges.Wait()
	}
	return slices.DeleteFunc(slices.Clone(c.IDs), func(id content.ID) bool { return len(c.records[id].proofs) < c.requiredCount })
}

// takeRound assigns each missing confirmation to an unasked holder, unless the record has too few of them.
func (c *HolderCheck) takeRound() map[recipient][]replication.Item {
	itemsByHolder := make(map[recipient][]replication.Item)
	for _, checked := range c.records {
		if missingCount := c.requiredCount - len(checked.proofs); missingCount <= len(checked.unaskedHolders) {
			for _, holder := range checked.unaskedHolders[:missingCount] {
				itemsByHolder[holder] = append(itemsByHolder[holder], checked.item)
			}
			checked.unaskedHolders = checked.unaskedHolders[missingCount:]
		}
	}
	return itemsByHolder
}

func (r *Repairer) challengeHolder(ctx context.Context, holder recipient, items []replication.Item) (map[content.ID]storageProof, error) {
	confirmed := make(map[content.ID]storageProof)
	for batch := range slices.Chunk(items, challengeSize) {
		result, err := replication.Challenge(ctx, r.Endpoint, holder.Contact, batch)
		if err != nil {
			return confirmed, err
		}
		r.recordOutcomes(holder, batch, result, placement.HoldingMissing, placement.HoldingUnknown)
		for index, outcome := range result.Outcomes {
			if outcome == replication.OutcomeConfirmed {
				id := batch[index].Describe().ID
				confirmed[id] = storageProof{holder.Contact, id.Position(), result.Status.LossEpoch}
			}
		}
	}
	return confirmed, nil
}
