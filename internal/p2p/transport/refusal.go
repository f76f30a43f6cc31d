package transport

import (
	"crypto/subtle"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"net/netip"
	"time"
)

const (
	// The ID of an initial request is firstInitialID, plus its job's age in 3 bits, and a counter of initialCounterBits.
	initialCounterBits = 17
	maxAgeSeconds      = 7
	firstInitialID     = firstPingID - (maxAgeSeconds+1)<<initialCounterBits
	// ageRounding makes the first waves of a lookup count as new, and its first repetition as a second old.
	ageRounding = 2 * time.Second / 3

	// refusalSize is below replyOverhead, which tells a refusal from a sealed reply.
	refusalSize = 1 + requestIDSize + tagSize + 1
	// A request that has waited for maxRefusedAge gets no refusal, so that a node which cannot refuse all catches up.
	maxRefusedAge = 250 * time.Millisecond
	// Sending a refusal costs several times as much as reading the request, and a job needs only one from its first
	// wave. So a node sends at most refusalsPerAdmission for each admitted request, but one for minRefusalShare of all.
	refusalsPerAdmission = 8
	minRefusalShare      = 1.0 / 3
)

// AsInitial returns a requester for a job that started age ago, and that no peer has answered yet. An overloaded
// responder refuses such requests, and the call then gets a fragment for which IsRefusal is true.
func (r Requester) AsInitial(age time.Duration) Requester {
	r.initialBaseID = firstInitialID + uint32(min((age+ageRounding)/time.Second, maxAgeSeconds))<<initialCounterBits
	return r
}

// IsRefusal reports whether the responder has shed an initial request. Anybody who saw the request could have sent it.
func (f Fragment) IsRefusal() bool {
	return f.Count == 0 && f.Index == refusalIndex
}

// GetOverloadRatio returns how many initial requests the sender of a refusal gets for each that it serves.
func (f Fragment) GetOverloadRatio() int { return int(f.Data[0]) }

func isInitialID(requestID uint32) bool {
	return requestID >= firstInitialID && requestID < firstPingID
}

func getTag(datagram []byte) [tagSize]byte { return [tagSize]byte(datagram[len(datagram)-tagSize:]) }

// shedRequest reports whether it has refused or dropped an initial request, on which it spends no cryptography.
// One beyond its host's share gets no part of an overloaded node's admissions.
func (s *server) shedRequest(
	requestID uint32, datagram []byte, from netip.AddrPort, isWithinShare bool, arrivalTime, now time.Time,
) bool {
	age := now.Sub(arrivalTime)
	if age > maxRequestAge {
		s.endpoint.counters.AddDrops(DropStale, 1)
		return true
	}
	var isAdmitted bool
	overloadRatio := float64(math.MaxUint8)
	if shedder := s.endpoint.shedder; isWithinShare {
		isAdmitted, overloadRatio = shedder.admitRequest(int(requestID-firstInitialID)>>initialCounterBits, now)
	} else {
		isAdmitted = !shedder.isShedding(now)
	}
	if isAdmitted {
		return false
	}
	s.endpoint.counters.AddDrops(DropShed, 1)
	if age <= maxRefusedAge && rand.Float64() < max(refusalsPerAdmission/overloadRatio, minRefusalShare) {
		tag := getTag(datagram)
		refusal := binary.BigEndian.AppendUint32(append(s.refusalBuffer[:0], typeReply), requestID)
		refusal = append(append(refusal, tag[:]...), byte(min(overloadRatio, math.MaxUint8)))
		_ = s.endpoint.sendDatagrams(refusal, len(refusal), from)
	}
	return true
}

// receiveRefusal takes a datagram of refusalSize, and reports whether it was well formed.
func (e *Endpoint) receiveRefusal(datagram []byte, arrivalTime time.Time) bool {
	requestID := binary.BigEndian.Uint32(datagram[1:])
	e.mutex.Lock()
	call := e.calls[requestID]
	if call == nil {
		e.mutex.Unlock()
		return true // A late refusal of a closed call.
	}
	expectedTag := call.tag
	e.mutex.Unlock()
	if !isInitialID(requestID) || subtle.ConstantTimeCompare(datagram[1+requestIDSize:][:tagSize], expectedTag[:]) != 1 {
		return false
	}
	if !call.isRefused {
		call.isRefused = true
		call.onFragment(Fragment{Index: refusalIndex, Data: datagram[refusalSize-1:], ArrivalTime: arrivalTime})
	}
	return true
}
