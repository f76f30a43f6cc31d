package routing

import (
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/p2p/liveness"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/placement"
)

// Pings and Pongs name the sender's failed neighbors. One exchange thus covers a neighborhood or a
// far bucket, and only the named peers need probes of their own. See journal/failure-reports.md.

const (
	// maxSuspectsPerReport bounds the probes that one false report causes.
	maxSuspectsPerReport = 32
	// Each suspect that answers adds falseReportPenalty to the time for which its reporter is ignored.
	falseReportPenalty = time.Minute
	// outageSettleTime is how long after half of an outage's failures the reports name most of the others.
	outageSettleTime = 10 * time.Second
	// After an outage, every referralsPerBucketProbe referrals start the probe of a far bucket,
	// so the tables that clients use are corrected first.
	referralsPerBucketProbe = 8
	// A contact with another peer within linkEvidenceWindow of a failure shows that the node's own link was up.
	linkEvidenceWindow = liveness.MinProbeTimeout * 3 / 2
	// The link must have been up since the probe's last ping, which is lastPingAge before its failure.
	lastPingAge = liveness.MinProbeTimeout / 2
	// minLinkOutageFailureCount failures without any contact show that the link was down. Where it is up,
	// the first failure starts probes that are answered.
	minLinkOutageFailureCount = 4
	// linkSettleTime is how long a node whose link has returned takes to probe those peers again.
	linkSettleTime = 5 * time.Second
	// minLinkSettleInterval bounds the share of the time for which a flapping link, or few survivors, delay repair.
	minLinkSettleInterval = time.Minute
)

// reportState summarizes the neighborhood. updateReportState computes it.
type reportState struct {
	// isActive is true while most neighbors are live and send reports. Otherwise the node probes each peer itself.
	isActive      bool
	neighborCount int
	// outageTime precedes the reports that cover the current outage. It is zero without one.
	outageTime time.Time
}

// linkEvidence selects the failures to report. A node whose own link was down would send all its peers after live ones.
type linkEvidence struct {
	// From firstContactTime to lastContactTime, no gap between contacts exceeds linkEvidenceWindow.
	firstContactTime, lastContactTime time.Time
	// lastFailed is the peer of the latest failure. Its probe may have been the node's only traffic.
	lastFailed *Peer
	// failureCount probes have failed since lastContactTime.
	failureCount int
	// returnTime is that of the first contact after an outage of the link.
	returnTime time.Time
}

func (e *linkEvidence) observeFailure(failed *Peer, now time.Time) {
	if now.Sub(e.lastContactTime) <= linkEvidenceWindow && now.Sub(e.firstContactTime) > lastPingAge {
		failed.isReportable = true
	}
	e.lastFailed = failed
	e.failureCount++
}

func (e *linkEvidence) observeContact(now time.Time) {
	if now.Sub(e.lastContactTime) > linkEvidenceWindow {
		e.firstContactTime = now
		if e.failureCount >= minLinkOutageFailureCount && now.Sub(e.returnTime) >= minLinkSettleInterval {
			e.returnTime = now
		}
		if failed := e.lastFailed; failed != nil && now.Sub(failed.LastFailure) <= linkEvidenceWindow {
			failed.isReportable = true
		}
	}
	e.lastContactTime = now
	e.lastFailed = nil
	e.failureCount = 0
}

// IsLinkSettling reports whether the node's own link has just returned, so that live peers may still count as down.
func (t *Table) IsLinkSettling(now time.Time) bool {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return now.Sub(t.link.returnTime) < linkSettleTime
}

// sendsReports is false for a node of e161c7d.
func (p *Peer) sendsReports() bool {
	return p.Status.Reachability != wire.ReachabilityUnreported
}

// getEvidenceTime returns when the peer last answered a probe, or one of its neighbors did without naming it.
func (p *Peer) getEvidenceTime() time.Time {
	if p.omissionTime.After(p.LastSeen) {
		return p.omissionTime
	}
	return p.LastSeen
}

func (t *Table) updateReportState() {
	neighbors := t.getPrefixPeers(t.self, t.depth)
	reporterCount := 0
	var failureTimes []time.Time
	for _, peer := range neighbors {
		if !peer.DownSince.IsZero() {
			failureTimes = append(failureTimes, peer.DownSince)
		} else if peer.sendsReports() {
			reporterCount++
		}
	}
	state := reportState{isActive: 2*reporterCount > len(neighbors), neighborCount: len(neighbors)}
	if len(failureTimes)*partitionDivisor > len(neighbors) {
		slices.SortFunc(failureTimes, time.Time.Compare)
		state.outageTime = failureTimes[len(failureTimes)/2].Add(outageSettleTime)
	}
	t.reports = state
}

// buildFailureReport names the neighbors whose failure is reportable, or a random sample of them.
func (t *Table) buildFailureReport() (report wire.FailureReport) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	var positions []uint64
	for _, peer := range t.getPrefixPeers(t.self, t.depth) {
		if peer.isReportable {
			positions = append(positions, peer.Position)
		}
	}
	for _, position := range SampleSlice(positions, wire.MaxFailureCount) {
		report = report.AppendPosition(position)
	}
	return report
}

// applyFailureReport marks and returns the live peers that sender's report names. isAnswer
// is false for a ping, which is no evidence for the others: a liar can send any number of them.
func (t *Table) applyFailureReport(
	sender wire.Contact, report wire.FailureReport, isAnswer bool, now time.Time,
) (suspects []liveness.Peer) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	reporter := t.findPeer(sender)
	if reporter == nil || !reporter.sendsReports() || !reporter.IsUsable(now) || now.Before(reporter.penaltyEndTime) {
		return nil
	}
	for _, peer := range t.getPrefixPeers(sender.Position, t.depth) {
		switch {
		case !peer.DownSince.IsZero() || peer.reporter != nil:
		case !report.MatchesPosition(peer.Position):
			commonBitCount := placement.CountCommonBits(peer.Position, sender.Position)
			if isAnswer && commonBitCount >= int(reporter.Status.Density.Depth) {
				peer.omissionTime = now
			}
		case len(suspects) < maxSuspectsPerReport && now.Sub(peer.getContactTime()) >= suspectLifetime:
			peer.reporter = reporter
			suspects = append(suspects, t.convertPeer(peer))
		}
	}
	return suspects
}

// refuteSuspicion follows an answer of the peer.
func (p *Peer) refuteSuspicion(now time.Time) {
	if p.reporter == nil {
		return
	}
	if p.reporter.penaltyEndTime.Before(now) {
		p.reporter.penaltyEndTime = now
	}
	p.reporter.penaltyEndTime = p.reporter.penaltyEndTime.Add(falseReportPenalty)
	p.reporter = nil
}

// findLeastKnown returns the usable one of peers that matches and has the oldest evidence, or nil.
// The peers of a bucket share that evidence, so among them it is the one whose probe is due first.
func (t *Table) findLeastKnown(peers []*Peer, now time.Time, matches func(*Peer) bool) *Peer {
	var oldestTime time.Time
	for _, peer := range peers {
		if matches(peer) && peer.IsUsable(now) && (oldestTime.IsZero() || peer.getEvidenceTime().Before(oldestTime)) {
			oldestTime = peer.getEvidenceTime()
		}
	}
	return t.findNextDue(peers, now, func(peer *Peer) bool {
		return peer.getEvidenceTime().Equal(oldestTime) && matches(peer)
	})
}

// sampleOutdatedBucket returns a far peer of a random cell whose bucket has sent no report since the current outage.
func (t *Table) sampleOutdatedBucket(now time.Time) []wire.Contact {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	outageTime := t.reports.outageTime
	if outageTime.IsZero() || now.Before(outageTime) || !t.reports.isActive {
		return nil
	}
	next := t.findLeastKnown(t.getPrefixPeers(SharedRandom.Uint64(), sampleCellBits), now, func(peer *Peer) bool {
		return !t.affectsPlacement(peer) && peer.getEvidenceTime().Before(outageTime)
	})
	if next == nil {
		return nil
	}
	return []wire.Contact{next.Contact}
}

// selectReporters returns the peers to ask for a report after the failure of a far peer at position.
// They include a neighbor, because a node without partners would otherwise notice an outage only far away.
func (t *Table) selectReporters(position uint64, now time.Time) []wire.Contact {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	if t.isNeighbor(position) || !t.reports.isActive {
		return nil
	}
	bucket, _ := t.getBucket(position)
	isRecent := func(peer *Peer) bool { return now.Sub(peer.getContactTime()) < liveness.SweepMinAge }
	if slices.ContainsFunc(bucket, isRecent) {
		return nil
	}
	var candidates []wire.Contact
	failureCount := 0
	for _, peer := range bucket {
		if peer.IsUsable(now) {
			candidates = append(candidates, peer.Contact)
		} else if !peer.DownSince.IsZero() && now.Sub(peer.DownSince) < liveness.SweepMinAge {
			failureCount++
		}
	}
	// One reporter for each recent failure finds a lost bucket in few rounds.
	reporters := SampleSlice(candidates, failureCount)
	neighbors := t.getPrefixPeers(t.self, t.depth)
	if slices.ContainsFunc(neighbors, isRecent) {
		return reporters
	}
	if next := t.findNextDue(neighbors, now, func(*Peer) bool { return true }); next != nil {
		reporters = append(reporters, next.Contact)
	}
	return reporters
}

// BuildFailureReport returns the report for a Ping or a Pong.
// A late node sends none, because it may have missed answers.
func (p *Prober) BuildFailureReport() wire.FailureReport {
	if liveness.IsEndpointLate(p.endpoint) {
		return nil
	}
	return p.table.buildFailureReport()
}

// followFailureReport probes the peers that sender's authenticated report names. It requires p.mutex.
func (p *Prober) followFailureReport(sender wire.Contact, report wire.FailureReport, isAnswer bool, now time.Time) {
	if liveness.IsEndpointLate(p.endpoint) || len(report) == 0 && !isAnswer {
		return
	}
	for _, suspect := range p.table.applyFailureReport(sender, report, isAnswer, now) {
		class := liveness.ClassSuspected
		if suspect.IsPartner {
			class = liveness.ClassLive
		}
		p.scheduler.EnqueueProbe(suspect.Contact, class)
		p.wakeLoop()
	}
}
