package uplink

import (
	"errors"
	"net"
	"net/netip"
	"sync"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

// ErrBudgetSpent means that the monthly budget does not allow a transfer now.
var ErrBudgetSpent = errors.New("the monthly upload budget is spent for now")

const (
	// The stored usage is up to 1/leaseDivisor of the budget ahead of the real one, which is
	// what a crash costs. That is a write every 5 minutes at the budget's pace.
	leaseDivisor = 4096
	// minLease keeps a small budget from causing a write for each batch.
	minLease = 256 << 10
	// A TCP segment has tcpHeaderSize bytes of IPv6 and TCP headers, and at an MTU of 1,280 the rest is data.
	tcpHeaderSize  = 72
	tcpSegmentSize = 1280 - tcpHeaderSize
	// tcpControlSegmentCount segments open and close a connection.
	tcpControlSegmentCount = 4
	// A datagram has IP and UDP headers of these sizes.
	udp4HeaderSize, udp6HeaderSize = 28, 48
)

// Meter holds a node's traffic to a monthly budget. Bytes are stored as used before
// they are sent, so the bound survives a crash and a disk that refuses writes. Until its first
// successful save, a meter without a stored usage allows only what accrues while it runs. A nil
// *Meter allows everything. It is safe for concurrent use.
type Meter struct {
	lease     uint64
	saveUsage func(Usage) error
	// saveMutex is held during saveUsage, which does not delay senders that the stored usage covers.
	saveMutex sync.Mutex

	mutex    sync.Mutex
	budget   budget
	stored   Usage
	isClosed bool
	// isBlocked is set from a failed save that a sender needed until the next successful one.
	isBlocked bool
}

// NewMeter returns a meter of limit bytes per month. saveUsage must store its argument
// durably, and stored is the last such value.
func NewMeter(limit int64, stored Usage, saveUsage func(Usage) error) *Meter {
	return &Meter{
		lease: uint64(max(limit/leaseDivisor, minLease)), saveUsage: saveUsage,
		budget: budget{limit: float64(limit), usage: stored, startTime: time.Now()}, stored: stored,
	}
}

// ComputeMaxUsage returns the most that a meter of limit can have counted by now, to replace a lost Usage.
func ComputeMaxUsage(limit int64, now time.Time) Usage {
	unused := budget{limit: float64(limit)}
	availableBytes, _ := unused.advanceMonth(now)
	return Usage{MonthStart: unused.usage.MonthStart, SentBytes: uint64(availableBytes)}
}

// GetService returns the current service.
func (m *Meter) GetService() Service {
	if m == nil {
		return ServiceFull
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.isBlocked {
		return ServiceWithdrawn
	}
	return m.budget.updateService(time.Now())
}

// GetSentBytes returns the usage of the current month.
func (m *Meter) GetSentBytes() uint64 {
	if m == nil {
		return 0
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.budget.advanceMonth(time.Now())
	return m.budget.usage.SentBytes + m.budget.usage.sumEarlier(m.budget.usage.MonthStart)
}

// AdmitRead reports whether to serve a read. Pass the size of its reply to ChargeRead.
func (m *Meter) AdmitRead(isWalletRead bool) bool {
	if m == nil {
		return true
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return !m.isBlocked && m.budget.admitRead(time.Now(), isWalletRead)
}

// ChargeRead counts a reply of size bytes against the ration, if that applies to the read.
func (m *Meter) ChargeRead(isWalletRead bool, size int) {
	if m == nil {
		return
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.budget.chargeRation(time.Now(), isWalletRead, transport.CountReplyBytes(size))
}

// AdmitReferral reports whether to refer a client whose read AdmitRead has refused. Pass the size of the reply to ChargeReferral.
func (m *Meter) AdmitReferral() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return !time.Now().Before(m.budget.referralTime)
}

// ChargeReferral counts a reply of size bytes that AdmitReferral has allowed.
func (m *Meter) ChargeReferral(size int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.budget.chargeReferral(time.Now(), transport.CountReplyBytes(size))
}

// AdmitRequest applies AdmitRead and ChargeRead to request, if it is a read. It admits
// all others, because pings, challenges and repair keep the node's copies counted.
func (m *Meter) AdmitRequest(request *transport.Request) bool {
	if m == nil {
		return true
	}
	var purpose wire.Purpose
	switch message := request.Message.(type) {
	case *wire.Get:
		purpose = message.Purpose
	case *wire.WatchHead, *wire.GetBucket, *wire.ListRuns, *wire.FindEntries:
	case *wire.GetHeaders:
		purpose = wire.PurposeBulk
	case *wire.GetRange:
		if isCancellation := len(message.Spans) == 0; isCancellation {
			return true
		}
		purpose = message.Purpose
	default:
		return true
	}
	if !m.AdmitRead(purpose == wire.PurposeInteractive) {
		return false
	}
	request.Replier = rationedReplier{request.Replier, m, purpose == wire.PurposeInteractive}
	return true
}

// rationedReplier sees whole replies too, because Uplink.ScheduleReplies sends them as fragments.
type rationedReplier struct {
	transport.Replier
	meter        *Meter
	isWalletRead bool
}

func (r rationedReplier) ReplyFragments(firstIndex, fragmentCount int, data []byte) {
	r.meter.ChargeRead(r.isWalletRead, len(data))
	r.Replier.ReplyFragments(firstIndex, fragmentCount, data)
}

// RenewLease stores the usage early. Called regularly, it spares senders the wait for the disk,
// and ends a block.
func (m *Meter) RenewLease() {
	m.storeUsage(m.lease / 2)
}

// isStored requires m.mutex.
func (m *Meter) isStored(margin uint64) bool {
	return m.stored.MonthStart == m.budget.usage.MonthStart && m.stored.SentBytes >= m.budget.usage.SentBytes+margin
}

// storeUsage reports whether the stored usage is at least margin ahead of the real one, after saving it if necessary.
func (m *Meter) storeUsage(margin uint64) bool {
	m.saveMutex.Lock()
	defer m.saveMutex.Unlock()
	m.mutex.Lock()
	isStored, leased := m.isStored(margin) && !m.isBlocked, m.budget.usage
	m.mutex.Unlock()
	if isStored {
		return true
	}
	leased.SentBytes += m.lease
	err := m.saveUsage(leased)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if err == nil {
		m.stored = leased
	}
	m.budget.isUnrecorded = m.stored == Usage{}
	m.isBlocked = err != nil && !m.isStored(0) && !m.budget.isUnrecorded
	return err == nil
}

// Close stores the exact usage. The meter allows no traffic afterwards.
func (m *Meter) Close() error {
	m.saveMutex.Lock()
	defer m.saveMutex.Unlock()
	m.mutex.Lock()
	usage := m.budget.usage
	m.isClosed = true
	m.mutex.Unlock()
	_ = m.saveUsage(usage) // After a failure, the stored usage still covers all sent bytes.
	return nil
}

// chargePackets reports whether size bytes may be sent, in packets of segmentSize.
func (m *Meter) chargePackets(size, segmentSize, headerSize int) bool {
	m.mutex.Lock()
	isAllowed := !m.isClosed && !m.isBlocked && m.budget.chargeBytes(time.Now(), size+(size+segmentSize-1)/segmentSize*headerSize)
	needsSave := !m.isStored(0) && !m.budget.isUnrecorded
	m.mutex.Unlock()
	return isAllowed && (!needsSave || m.storeUsage(0))
}

// WrapSocket returns a socket whose writes are charged, or fail with ErrBudgetSpent.
func (m *Meter) WrapSocket(socket transport.Socket) transport.Socket {
	if m == nil {
		return socket
	}
	return meteredSocket{socket, m}
}

type meteredSocket struct {
	transport.Socket
	meter *Meter
}

func (s meteredSocket) WriteSegments(data []byte, segmentSize int, to netip.AddrPort) error {
	headerSize := udp6HeaderSize
	if to.Addr().Is4() {
		headerSize = udp4HeaderSize
	}
	if !s.meter.chargePackets(len(data), segmentSize, headerSize) {
		return ErrBudgetSpent
	}
	return s.Socket.WriteSegments(data, segmentSize, to)
}

// WrapListener is like WrapSocket for TCP. Headers are estimated, and retransmissions are not counted.
func (m *Meter) WrapListener(listener net.Listener) net.Listener {
	if m == nil {
		return listener
	}
	return meteredListener{listener, m}
}

type meteredListener struct {
	net.Listener
	meter *Meter
}

func (l meteredListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	l.meter.chargePackets(tcpControlSegmentCount, 1, tcpHeaderSize) // If it is refused, so is the first write.
	return meteredConn{conn, l.meter}, nil
}

type meteredConn struct {
	net.Conn
	meter *Meter
}

func (c meteredConn) Write(data []byte) (int, error) {
	if !c.meter.chargePackets(len(data), tcpSegmentSize, tcpHeaderSize) {
		return 0, ErrBudgetSpent
	}
	return c.Conn.Write(data)
}
