package uplink

import (
	"slices"
	"time"
)

// Service is what a node does within its monthly budget.
type Service string

const (
	// ServiceFull has no restriction.
	ServiceFull Service = "full"
	// ServiceReduced caches nothing, and rations the reads that are not a wallet's.
	ServiceReduced Service = "reduced"
	// ServiceRationed rations all reads. Repair continues.
	ServiceRationed Service = "rationed"
	// ServiceWithdrawn serves no reads, so the node must not count as a holder.
	ServiceWithdrawn Service = "withdrawn"
)

const (
	// pacedShare of the budget becomes available evenly over the month, and the rest at its start.
	pacedShare = 0.88
	// Each service begins when the available bytes fall below its share of the budget.
	// A node that has withdrawn returns at rationedShare, because each change makes its neighbors repair.
	reducedShare, rationedShare, withdrawnShare = 0.08, 0.04, 0.02
	// rationShare of the pace goes to rationed reads, so that reads alone cannot make a node withdraw.
	rationShare = 0.5
	// maxRationTime is for how long an unused ration accumulates.
	maxRationTime = time.Minute
	// The referrals that replace refused reads have referralShare of the pace. What accumulates in
	// maxReferralTime is under 1% of the budget, so a burst cannot make a rationed node withdraw.
	referralShare   = 0.1
	maxReferralTime = 72 * time.Hour
)

// Usage is the bytes that a node has sent in a calendar month, in UTC.
type Usage struct {
	// MonthStart is in Unix seconds.
	MonthStart, SentBytes uint64
	// LaterMonthStart is the month from which the clock has gone back, or 0.
	LaterMonthStart uint64 `rlp:"optional"`
	// Earlier has the counts of the months that the clock has left last, newest first. It may return to one.
	Earlier [earlierMonthCount]monthUsage `rlp:"optional"`
}

// earlierMonthCount is the number of later months that a wrong clock may visit before its return.
const earlierMonthCount = 4

type monthUsage struct{ MonthStart, SentBytes uint64 }

// sumEarlier returns the bytes that Earlier has for the month that begins at start. They count only
// while the clock is in that month, because it may be wrong now.
func (u *Usage) sumEarlier(start uint64) (sentBytes uint64) {
	for _, month := range u.Earlier {
		if month.MonthStart == start {
			sentBytes += month.SentBytes
		}
	}
	return sentBytes
}

// moveToMonth follows the clock to the month that begins at start. A clock that goes back was
// wrong before or is wrong now, so the count moves with it, and with its return. One that
// goes back by a single month leaves the count where it is, because that month is about to come.
func (u *Usage) moveToMonth(start uint64) {
	getNextStart := func(start uint64) uint64 { return uint64(time.Unix(int64(start), 0).UTC().AddDate(0, 1, 0).Unix()) }
	switch {
	case start == u.MonthStart || getNextStart(start) == u.MonthStart:
	case start < u.MonthStart:
		u.MonthStart, u.LaterMonthStart = start, max(u.LaterMonthStart, u.MonthStart)
	case start <= u.LaterMonthStart && start != getNextStart(u.MonthStart):
		u.MonthStart = start
	default:
		copy(u.Earlier[:], slices.Concat([]monthUsage{{u.MonthStart, u.SentBytes}}, u.Earlier[:]))
		*u = Usage{MonthStart: start, Earlier: u.Earlier}
	}
}

func getMonthStart(now time.Time) time.Time {
	year, month, _ := now.UTC().Date()
	return time.Date(year, month, 1, 0, 0, 0, 0, time.UTC)
}

// budget paces limit bytes over each calendar month.
type budget struct {
	limit       float64
	usage       Usage
	isWithdrawn bool
	// The ration has been spent up to rationTime, and that of referrals up to referralTime.
	rationTime, referralTime time.Time
	// isUnrecorded means that no usage has ever been stored. The runBytes that were sent since startTime
	// then stay within what has accrued since, so that a restart gains nothing.
	isUnrecorded bool
	startTime    time.Time
	runBytes     float64
}

// advanceMonth returns the bytes that may be sent at now, and the bytes per second by
// which that number grows.
func (b *budget) advanceMonth(now time.Time) (availableBytes, pace float64) {
	clockMonthStart := uint64(max(0, getMonthStart(now).Unix()))
	b.usage.moveToMonth(clockMonthStart)
	availableBytes, pace = b.computeAvailable(now, monthUsage{b.usage.MonthStart, b.usage.SentBytes})
	// After a return of the clock, the earlier bytes of its month count too.
	if earlierBytes := b.usage.sumEarlier(clockMonthStart); earlierBytes > 0 {
		remainingBytes, _ := b.computeAvailable(now, monthUsage{clockMonthStart, earlierBytes + b.usage.SentBytes})
		availableBytes = min(availableBytes, remainingBytes)
	}
	return availableBytes, pace
}

func (b *budget) computeAvailable(now time.Time, month monthUsage) (availableBytes, pace float64) {
	start := time.Unix(int64(month.MonthStart), 0).UTC()
	end := start.AddDate(0, 1, 0)
	pace = pacedShare * b.limit / end.Sub(start).Seconds()
	return b.limit - float64(month.SentBytes) - pace*min(end.Sub(now), end.Sub(start)).Seconds(), pace
}

func (b *budget) chargeBytes(now time.Time, byteCount int) bool {
	availableBytes, pace := b.advanceMonth(now)
	if b.isUnrecorded {
		availableBytes = min(availableBytes, pace*now.Sub(b.startTime).Seconds()-b.runBytes)
	}
	if float64(byteCount) > availableBytes {
		return false
	}
	b.runBytes += float64(byteCount)
	b.usage.SentBytes += uint64(byteCount)
	return true
}

func (b *budget) updateService(now time.Time) Service {
	availableBytes, _ := b.advanceMonth(now)
	share := availableBytes / b.limit
	b.isWithdrawn = share < withdrawnShare || b.isWithdrawn && share < rationedShare
	switch {
	case b.isWithdrawn:
		return ServiceWithdrawn
	case share < rationedShare || b.isUnrecorded:
		return ServiceRationed
	case share < reducedShare:
		return ServiceReduced
	default:
		return ServiceFull
	}
}

func (s Service) isRationed(isWalletRead bool) bool {
	return s != ServiceFull && (s != ServiceReduced || !isWalletRead)
}

func (b *budget) admitRead(now time.Time, isWalletRead bool) bool {
	service, savedTime := b.updateService(now), now.Sub(b.rationTime)
	// Other reads get only what wallets leave of the ration.
	hasRation := savedTime >= maxRationTime/2 || isWalletRead && savedTime >= 0
	return !service.isRationed(isWalletRead) || hasRation && service != ServiceWithdrawn
}

func (b *budget) chargeRation(now time.Time, isWalletRead bool, byteCount int) {
	if b.updateService(now).isRationed(isWalletRead) {
		_, pace := b.advanceMonth(now)
		b.rationTime = now.Add(computeSendTime(byteCount, rationShare*pace) - min(now.Sub(b.rationTime), maxRationTime))
	}
}

func (b *budget) chargeReferral(now time.Time, byteCount int) {
	_, pace := b.advanceMonth(now)
	b.referralTime = now.Add(computeSendTime(byteCount, referralShare*pace) - min(now.Sub(b.referralTime), maxReferralTime))
}
