package link

import (
	"errors"
	"net/netip"
	"sync"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/testutil/netsim"
)

const (
	// tickInterval is the resolution of a Driver, and that of the runtime's timers in an idle process.
	tickInterval = time.Millisecond
	// maxPollInterval is the longest time that a datagram stays in the kernel. It is below the one-way delay of
	// every access network of the field profile, so the datagram is not yet due when it is read.
	maxPollInterval = 4 * tickInterval
)

// Driver runs the links of many clients on one goroutine, which wakes at most once in tickInterval.
// Without it, each run of datagrams wakes the process when it arrives, and again when it is due.
// A Driver lasts as long as the process. See journal/link-wakeups.md.
type Driver struct {
	epoch  time.Time
	poller *poller

	mutex    sync.Mutex
	expiries netsim.Timeline[expiry]
	sockets  map[int]*duplexSocket
	timer    timer
	// timerDue is the tick for which timer is running, 0 during a tick, and otherwise -1.
	timerDue time.Duration
	// pollDue is when the sockets must be read next.
	pollDue time.Duration
	buffer  readBuffer
}

// driverTimer is the timer of one link. Driver.mutex guards due.
type driverTimer struct {
	driver   *Driver
	onExpiry func()
	due      time.Duration
}

// expiry is void if its timer has been reset to another time.
type expiry struct {
	timer *driverTimer
	due   time.Duration
}

// Drivers divides links among drivers. Without any, each link has a timer of its own.
type Drivers []*Driver

// NewDrivers returns count drivers without links.
func NewDrivers(count int) (drivers Drivers, err error) {
	drivers = make(Drivers, count)
	for index := range drivers {
		if drivers[index], err = newDriver(); err != nil {
			return nil, err
		}
	}
	return drivers, nil
}

func newDriver() (d *Driver, err error) {
	d = &Driver{epoch: time.Now(), sockets: map[int]*duplexSocket{}, timerDue: -1}
	if d.poller, err = newPoller(); err != nil {
		return nil, err
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.timer, err = newKernelTimer(d.runTick)
	return d, err
}

// NewLink is like New. seed also selects the driver.
func (d Drivers) NewLink(config netsim.Config, seed uint64) *Link {
	link := New(config, seed)
	if len(d) > 0 {
		link.driver = d[seed%uint64(len(d))]
		link.timer = &driverTimer{driver: link.driver, onExpiry: link.deliverDue}
	}
	return link
}

func (t *driverTimer) Reset(delay time.Duration) bool {
	d := t.driver
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if due := (time.Since(d.epoch) + max(delay, 0)).Truncate(tickInterval) + tickInterval; due != t.due {
		t.due = due
		d.expiries.Add(due, expiry{t, due})
		d.scheduleTick(due)
	}
	return false
}

// scheduleTick requires d.mutex.
func (d *Driver) scheduleTick(due time.Duration) {
	if d.timerDue < 0 || due < d.timerDue {
		d.timerDue = due
		d.timer.Reset(due - time.Since(d.epoch))
	}
}

func (d *Driver) runTick() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.timerDue = 0
	for {
		// A backlog of expiries must not keep the sockets unread.
		if now := time.Since(d.epoch); now >= d.pollDue {
			d.pollDue = now.Truncate(tickInterval) + maxPollInterval
			d.readSockets()
		}
		next, isDue := d.expiries.PopDue(time.Since(d.epoch))
		if !isDue {
			break
		}
		if next.due == next.timer.due {
			d.mutex.Unlock()
			next.timer.onExpiry()
			d.mutex.Lock()
		}
	}
	d.timerDue = -1
	if due, exists := d.expiries.GetNextTime(); exists && (len(d.sockets) == 0 || due < d.pollDue) {
		d.scheduleTick(due)
	} else if len(d.sockets) > 0 {
		d.scheduleTick(d.pollDue)
	}
}

// readSockets requires d.mutex, and releases it during each read.
func (d *Driver) readSockets() {
	for descriptor := range d.poller.listReadable {
		if socket := d.sockets[descriptor]; socket != nil {
			d.mutex.Unlock()
			if err := socket.readBatch(d.buffer[:]); err != nil && !errors.Is(err, transport.ErrWouldBlock) {
				socket.cancel(err)
			}
			d.mutex.Lock()
		}
	}
}

// OpenSocket returns a socket at any port of address that sends and receives through l.
// wrap, if it is not nil, is applied between the kernel and the link.
func (l *Link) OpenSocket(address netip.Addr, wrap func(transport.Socket) transport.Socket) (transport.Socket, error) {
	if l.driver != nil && l.config.AccessRTT/2 > maxPollInterval {
		if socket, err := l.driver.openSocket(l, address, wrap); !errors.Is(err, errors.ErrUnsupported) {
			return socket, err
		}
	}
	inner, err := transport.OpenSocket(netip.AddrPortFrom(address, 0), wrap)
	if err != nil {
		return nil, err
	}
	return l.WrapSocket(inner), nil
}

func (d *Driver) openSocket(
	link *Link, address netip.Addr, wrap func(transport.Socket) transport.Socket,
) (transport.Socket, error) {
	inner, descriptor, err := d.poller.openSocket(address)
	if err != nil {
		return nil, err
	}
	if wrap != nil {
		inner = wrap(inner)
	}
	socket := newDuplexSocket(newSendingSocket(polledSocket{inner, d, descriptor}, link))
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.sockets[descriptor] = socket
	d.scheduleTick(d.pollDue)
	return socket, nil
}

// polledSocket leaves its driver before its descriptor can be reused.
type polledSocket struct {
	transport.Socket
	driver     *Driver
	descriptor int
}

func (s polledSocket) Close() error {
	s.driver.mutex.Lock()
	delete(s.driver.sockets, s.descriptor)
	s.driver.mutex.Unlock()
	return s.Socket.Close()
}
