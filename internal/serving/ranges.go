package serving

import (
	"context"
	"net/netip"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/cache"
	"github.com/nuvola-mesh/nuvola/internal/timing"
	"github.com/nuvola-mesh/nuvola/internal/transport"
	"github.com/nuvola-mesh/nuvola/internal/transport/uplink"
	"github.com/nuvola-mesh/nuvola/internal/wire"
)

// notificationInterval lets the segments that arrive together share a notification.
const notificationInterval = 30 * time.Millisecond

func getPriority(purpose wire.Purpose) uplink.Priority {
	switch purpose {
	case wire.PurposeBulk:
		return uplink.PriorityBulk
	case wire.PurposeCache:
		return uplink.PriorityFill
	default:
		return uplink.PriorityInteractive
	}
}

// QueueRange passes the requested bytes to the uplink, which sends them unless ctx
// ends or the requester cancels them. The caller must then call waitUntilSent. One
// empty datagram is a refusal. The address requester must be validated.
//
// Requesters take a range that is overtaken for lost, so calls should be in the
// order of arrival. A call blocks only if the request has no session.
func (s *Server) QueueRange(ctx context.Context, requester netip.AddrPort, request *wire.GetRange, replier transport.Replier) (waitUntilSent func()) {
	key, priority := readKey{requester, request.ID, request.Kind}, getPriority(request.Purpose)
	var data []byte
	if s.uplink.GetBacklog(requester, priority) <= wire.MaxBacklog {
		if entry := s.resumeSession(key, request.Checksum); entry != nil {
			data = entry.ReadRange(request)
		}
	}
	if len(data) == 0 {
		replier.ReplyFragments(0, 1, nil)
		return func() {}
	}
	if cacheKey := s.admission.observeRange(key, s.uplink.ComputeSendTime(len(data)), time.Now()); cacheKey != nil {
		s.tracker.addMember(request.ID, wire.NewContact(*cacheKey, requester))
	}
	ctx, endRange := s.beginRange(ctx, requester, request)
	sent := s.uplink.SendFragments(ctx, requester, priority, replier, 0, transport.CountFragments(len(data)), data)
	return func() {
		<-sent
		endRange()
	}
}

// HasSession reports whether the request can be served without a disk read.
func (s *Server) HasSession(requester netip.AddrPort, request *wire.GetRange) bool {
	return s.admission.findEntry(readKey{requester, request.ID, request.Kind}, request.Checksum) != nil
}

// resumeSession returns the record of the session key, or nil. A running transfer
// whose session has ended, or whose address has changed, goes before every new read.
func (s *Server) resumeSession(key readKey, checksum uint32) *cache.Entry {
	if entry := s.admission.findEntry(key, checksum); entry != nil {
		return entry
	}
	entry := s.findEntry(key.id)
	if entry == nil || entry.Checksum != checksum {
		return nil
	}
	resumed := read{readKey: key, isValidated: true, entry: entry, sendTime: s.uplink.ComputeSendTime(entry.GetSize()), maxBacklog: wire.MaxBacklog}
	if _, isAdmitted := s.admission.admitRead(resumed, time.Now()); !isAdmitted {
		return nil
	}
	return entry
}

// ServeWatch answers message, which is that of the validated request, until the payload no longer changes.
func (s *Server) ServeWatch(ctx context.Context, request *transport.Request, message *wire.WatchParts) {
	entry := s.admission.findEntry(readKey{request.From, message.ID, message.Kind}, message.Checksum)
	for isOpen := entry != nil; isOpen; {
		layout, changed := entry.WatchLayout(message.Kind)
		request.ReplyFragments(0, 1, layout.MissingParts)
		if isOpen = changed != nil && timing.Sleep(ctx, notificationInterval); isOpen {
			<-changed // Every fill has a timeout.
		}
	}
}

// ReleaseRecords frees the memory of ended reads. Call it regularly.
func (s *Server) ReleaseRecords() { s.admission.releaseRecords(time.Now()) }
