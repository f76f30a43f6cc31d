package control

import (
	"context"
	"fmt"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/fetch/lookup"
	"github.com/nuvola-mesh/nuvola/internal/fetch/retry"
)

// minProgressRate is 26 kbit/s, in bytes per second. A congested phone link passes, and a holder that trickles does
// not.
const minProgressRate = 3250

// deadline is the one timeout of all attempts and routes of a fetch.
type deadline struct {
	period time.Duration
	// endTime is when the payload must have grown beyond checkedSize. It is zero if period is 0.
	endTime     time.Time
	checkedSize uint64
	// answerTime is that of the latest reply or payload of a node, or the start. The payload then had answeredSize.
	answerTime   time.Time
	answeredSize uint64
	// Each of these extensions applies once.
	hasMetOutage   bool
	hasMetFullLink bool
}

func newDeadline(now time.Time, period time.Duration) deadline {
	created := deadline{period: period, answerTime: now}
	if period > 0 {
		created.endTime = now.Add(period)
	}
	return created
}

// GetDeadline returns when the fetch stops sending requests unless it progresses, or zero.
func (m *Machine) GetDeadline() time.Time { return m.deadline.endTime }

func (d *deadline) isInOutage(now time.Time) bool { return now.Sub(d.answerTime) >= retry.OutageTime }

// recordAnswer extends the timeout if the answer ends the first outage that comes near it.
func (d *deadline) recordAnswer(now time.Time) {
	if previous := d.endTime; !d.hasMetOutage && d.isInOutage(now) {
		d.allowRecovery(now)
		d.hasMetOutage = d.endTime.After(previous)
	}
	d.answerTime = now
}

// allowRecovery leaves time for a whole search, after an event that no slow or silent peer can repeat.
func (d *deadline) allowRecovery(now time.Time) {
	if d.period > 0 {
		d.endTime = getLater(d.endTime, now.Add(min(retry.OutageTime, d.period)))
	}
}

func (d *deadline) postpone(now time.Time, duration time.Duration) {
	if d.period > 0 {
		d.endTime = postponeTime(d.endTime, now, duration, d.period)
	}
}

// checkDeadline returns when to call it again, or zero. It starts the hold of an error once the fetch has timed out.
func (m *Machine) checkDeadline(now time.Time) time.Time {
	d := &m.deadline
	link := m.config.Link
	size := link.CountPayloadBytes()
	if size != d.answeredSize {
		d.answerTime = now // A slow transfer is no outage.
		d.answeredSize = size
	}
	if d.period == 0 || now.Before(d.endTime) {
		return d.endTime
	}
	isProgressing := float64(size-d.checkedSize) >= minProgressRate*d.period.Seconds() ||
		link.WasQueuedSince(d.endTime.Add(-d.period))
	if !isProgressing && !d.hasMetFullLink && link.WasFullSince(d.answerTime) {
		d.hasMetFullLink = true // The link's queue may have dropped every reply since.
		isProgressing = true
	}
	if isProgressing {
		d.endTime = now.Add(d.period)
		d.checkedSize = size
		return d.endTime
	}
	if answerTime := m.findLastAnswerTime(now); answerTime.After(now) {
		return answerTime
	}
	m.startHold(now, RouteNodes, Outcome{Err: m.explainAbort(context.DeadlineExceeded)})
	return time.Time{}
}

// findLastAnswerTime returns until when requests that were sent before the deadline can still be answered, or zero.
func (m *Machine) findLastAnswerTime(now time.Time) time.Time {
	if m.isRunning(EntryPiece) {
		entries := &m.attempt.routes.entries
		m.observeReceipts(now)
		if !m.isRunning(NodePiece) || entries.hasTransfer() || now.Sub(entries.receiptTime) < retry.OutageTime {
			return m.config.Link.GetEntryDeadline(EntryPiece)
		}
		return time.Time{}
	}
	// The last rounds find out whether an outage has ended, and nodes that have just returned are slow.
	if m.config.HasBootstrap && m.config.Memory.HasAnswer() && m.deadline.isInOutage(m.deadline.endTime) {
		return m.deadline.endTime.Add(lookup.QueryTimeout)
	}
	return time.Time{}
}

// explainAbort returns the error of a fetch that cause has ended.
func (m *Machine) explainAbort(cause error) error {
	var err error
	switch {
	case m.attempt.hold != nil:
		err = fmt.Errorf("%w: other nodes have not confirmed that the checkpoint and the signer lease are current: %w",
			lookup.ErrUnavailable, cause)
	case m.nodesErr != nil && m.isRunning(EntryPiece):
		err = fmt.Errorf("%w; over HTTPS: %w", m.nodesErr, m.config.Link.ExplainFailure(cause))
	default:
		err = m.config.Link.ExplainFailure(cause)
	}
	return m.explainLease(err)
}

// explainLease adds an expired lease to err.
func (m *Machine) explainLease(err error) error {
	if m.lease.isExpired() {
		return fmt.Errorf("%w; no node has supplied a renewal, and %w", err, m.lease.ExpiryErr)
	}
	return err
}
