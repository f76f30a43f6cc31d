package node

import (
	"context"
	"errors"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/fetch"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport/uplink"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/store"
)

const (
	uploadMetadataName = "upload"
	// projectionTime is the month of the expected upload.
	projectionTime = 30 * 24 * time.Hour
)

// openMeter continues the month's count in opened, if the node has a monthly budget.
func (n *node) openMeter(opened *store.Store) {
	if n.config.MonthlyUpload == 0 {
		return
	}
	var stored uplink.Usage
	if err := loadMetadata(opened, uploadMetadataName, &stored); err != nil && !errors.Is(err, store.ErrNotFound) {
		n.logger.Warn("the stored upload count is unusable; assuming that the budget up to now is spent", "error", err)
		stored = uplink.ComputeMaxUsage(n.config.MonthlyUpload, time.Now())
	}
	hasFailed := false // The meter serializes its saves.
	n.meter = uplink.NewMeter(n.config.MonthlyUpload, stored, func(usage uplink.Usage) error {
		err := saveUsage(opened, usage)
		if err != nil && !hasFailed {
			n.logger.Warn("saving the count of --monthly-upload failed; until that succeeds, the node sends only what the stored count covers", "error", err)
		}
		hasFailed = err != nil
		return err
	})
	n.closers = append(n.closers, n.meter)
	n.tasks.Go(n.monitorBudget)
}

// saveUsage also works on a full file system, where a new file cannot replace the old one.
func saveUsage(opened *store.Store, usage uplink.Usage) error {
	encoded := wire.Encode(&usage)
	err := opened.WriteMetadata(uploadMetadataName, encoded)
	if err != nil && opened.OverwriteMetadata(uploadMetadataName, encoded) == nil {
		return nil
	}
	return err
}

// monitorBudget keeps the stored count ahead, and logs a withdrawal, until the node stops.
func (n *node) monitorBudget() {
	wasWithdrawn := false
	timing.RepeatAligned(n.ctx, tickInterval, func() {
		n.meter.RenewLease()
		if isWithdrawn := n.meter.GetService() == uplink.ServiceWithdrawn; isWithdrawn != wasWithdrawn {
			wasWithdrawn = isWithdrawn
			n.logger.Warn("--monthly-upload changed whether the node serves reads and counts as a holder", "is_holder", !isWithdrawn)
		}
	})
}

// refuseRead answers a read that the monthly budget does not admit. A lookup still
// gets a referral, because the client may know no other node.
func (h *handler) refuseRead(request *transport.Request) {
	switch message, isLookup := request.Message.(*wire.Get); {
	case isLookup && h.meter.AdmitReferral():
		h.uplink.ScheduleReplies(request)
		h.startTask(h.reads, request, func() {
			reply := h.server.BuildReferral(message, request.ReplyLimit)
			h.meter.ChargeReferral(reply.BoundSize())
			request.Reply(reply)
		})
	case isLookup && h.meter.GetService() == uplink.ServiceWithdrawn:
		// A busy reply would promise service soon, and keep the client from its entry URLs.
	default:
		request.ReplyBusy()
	}
}

func (n *node) wrapSocket(socket transport.Socket) transport.Socket {
	if n.config.WrapSocket != nil {
		socket = n.config.WrapSocket(socket)
	}
	return n.meter.WrapSocket(socket)
}

// fetchForCache is fetchPiece for records that the node does not own, and would only upload again.
func (n *node) fetchForCache(ctx context.Context, request fetch.Request) (*fetch.Result, error) {
	if n.meter.GetService() != uplink.ServiceFull {
		return nil, uplink.ErrBudgetSpent
	}
	return n.fetchPiece(ctx, request)
}

// MonthlyUpload is the part of Status about a month's traffic.
type MonthlyUpload struct {
	// ExpectedBytes is 30 days of UDP traffic at the mean rate since the node started, at most LimitBytes.
	ExpectedBytes int64 `json:"expected_bytes"`
	// LimitBytes is 0 without a budget. SentBytes is the calendar month's count, which is kept only with one.
	LimitBytes int64          `json:"limit_bytes"`
	SentBytes  int64          `json:"sent_bytes"`
	Service    uplink.Service `json:"service"`
}

func (n *node) buildMonthlyUpload(now time.Time) MonthlyUpload {
	report := MonthlyUpload{
		ExpectedBytes: int64(float64(n.counters.SentBytes.Load()) * projectionTime.Seconds() / max(now.Sub(n.startTime), time.Second).Seconds()),
		LimitBytes:    n.config.MonthlyUpload, SentBytes: int64(n.meter.GetSentBytes()), Service: n.meter.GetService(),
	}
	if report.LimitBytes > 0 {
		report.ExpectedBytes = min(report.ExpectedBytes, report.LimitBytes)
	}
	return report
}
