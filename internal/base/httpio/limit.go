package httpio

import (
	"net"
	"net/http"
	"net/netip"
	"sync"
)

// connectionLimiter keeps a server's clients from using up the process's file descriptors.
// Above capacity it closes the least recently used connection of the host that has the
// most, so a host cannot lock others out, even if all arrive through one proxy.
type connectionLimiter struct {
	capacity int

	mutex           sync.Mutex
	connectionCount int
	eventCount      uint64
	// lastEvents has, by host, the eventCount at each connection's last change of state.
	lastEvents map[netip.Prefix]map[net.Conn]uint64
}

func newConnectionLimiter(capacity int) *connectionLimiter {
	return &connectionLimiter{capacity: capacity, lastEvents: map[netip.Prefix]map[net.Conn]uint64{}}
}

// trackConnection is the server's ConnState hook.
func (l *connectionLimiter) trackConnection(connection net.Conn, state http.ConnState) {
	address, _ := netip.ParseAddrPort(connection.RemoteAddr().String())
	host, _ := address.Addr().Prefix(min(address.Addr().BitLen(), 64)) // An IPv6 host controls a /64.
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.eventCount++
	switch _, isTracked := l.lastEvents[host][connection]; {
	case state == http.StateNew:
		if l.connectionCount == l.capacity {
			l.evictConnection()
		}
		if l.lastEvents[host] == nil {
			l.lastEvents[host] = map[net.Conn]uint64{}
		}
		l.lastEvents[host][connection] = l.eventCount
		l.connectionCount++
	case !isTracked:
	case state == http.StateClosed || state == http.StateHijacked:
		l.removeConnection(host, connection)
	default:
		l.lastEvents[host][connection] = l.eventCount
	}
}

func (l *connectionLimiter) removeConnection(host netip.Prefix, connection net.Conn) {
	l.connectionCount--
	if delete(l.lastEvents[host], connection); len(l.lastEvents[host]) == 0 {
		delete(l.lastEvents, host)
	}
}

func (l *connectionLimiter) evictConnection() {
	var busiestHost netip.Prefix
	var events map[net.Conn]uint64
	for host, candidates := range l.lastEvents {
		if len(candidates) > len(events) {
			busiestHost, events = host, candidates
		}
	}
	var oldest net.Conn
	for connection, event := range events {
		if oldest == nil || event < events[oldest] {
			oldest = connection
		}
	}
	l.removeConnection(busiestHost, oldest)
	_ = oldest.Close()
}
