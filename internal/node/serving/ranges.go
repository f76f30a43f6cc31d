package serving

import (
	"context"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/node/cache"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport/uplink"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

const (
	// notificationInterval lets the segments that arrive together share a notification.
	notificationInterval = 30 * time.Millisecond
	// maxCacheIdleTime exceeds the 90 s after which the same holder can invite the node again.
	maxCacheIdleTime = 2 * time.Minute
)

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

// ServeRange passes the bytes that message, which is that of the validated request, asks for to the
// uplink. It does not block: a session that reads the disk has its own queue, and a request without a session goes
// to startTask.
//
// Requesters take a range that is overtaken for lost, so calls should be in the order of arrival.
func (s *Server) ServeRange(request *transport.Request, message *wire.GetRange, startTask func(func())) {
	key := readKey{request.From, message.ID, message.Kind}
	entry := s.admission.findEntry(key, message.Checksum)
	if entry == nil && len(message.Spans) > 0 {
		startTask(func() { s.applyRange(request, message, s.resumeSession(key, message)) })
		return
	}
	if diskReads := s.admission.findDiskReads(key); diskReads == nil {
		s.applyRange(request, message, entry)
	} else if !diskReads.addTask(func() { s.applyRange(request, message, entry) }) {
		s.applyRange(request, message, nil)
	}
}

// applyRange cancels or queues ranges. It refuses one with an empty datagram if entry is nil.
func (s *Server) applyRange(request *transport.Request, message *wire.GetRange, entry *cache.Entry) {
	if len(message.Spans) == 0 {
		s.uplink.CancelReplies(request.From, getPriority(message.Purpose), func(queued wire.Request) bool {
			other, isRange := queued.(*wire.GetRange)
			return isRange && other.ID == message.ID && other.Kind == message.Kind && other.TransferID == message.TransferID
		})
		return
	}
	var data []byte
	if entry != nil && s.uplink.GetBacklog(request.From, getPriority(message.Purpose)) <= wire.MaxBacklog {
		data = entry.ReadRange(message)
	}
	if len(data) == 0 {
		request.ReplyFragments(0, 1, nil)
		return
	}
	pacing := uplink.GetPacing(message, len(data))
	s.observeRange(readKey{request.From, message.ID, message.Kind}, len(data), pacing.ComputeDuration(len(data)))
	s.uplink.SendRange(request, getPriority(message.Purpose), pacing, data)
}

// observeRange accounts for size bytes that the session key gets over duration. Its first range proves its address.
func (s *Server) observeRange(key readKey, size int, duration time.Duration) {
	switch started := s.admission.observeRange(key, s.uplink.ComputeSendTime(size), duration, time.Now()); {
	case started == nil:
	case started.cacheKey != nil:
		s.tracker.addMember(key.id, wire.NewContact(*started.cacheKey, key.address))
	case started.isInCrowd && !key.kind.IsDerived():
		s.followCrowd(key.address, started.entry.Number)
	}
}

// resumeSession returns the record of the session key, or nil. A running transfer
// whose session has ended, or whose address has changed, goes before every new read.
func (s *Server) resumeSession(key readKey, message *wire.GetRange) *cache.Entry {
	entry := s.findRangeEntry(message)
	if entry == nil || entry.Checksum != message.Checksum {
		return nil
	}
	sendTime := s.uplink.ComputeSendTime(entry.BuildLayout(key.kind).GetSize())
	resumed := read{readKey: key, isValidated: true, entry: entry, sendTime: sendTime, maxBacklog: wire.MaxBacklog}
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

// ReleaseRecords frees the memory of ended reads, and of the cached blocks whose crowd has left. Call it regularly.
func (s *Server) ReleaseRecords() {
	s.admission.releaseRecords(time.Now())
	s.filler.RemoveUnusedSince(time.Now().Add(-maxCacheIdleTime))
}
