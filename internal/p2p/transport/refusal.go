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

	// refusalSize is that of a refusal without a redirect.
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
	canReply := age <= maxRefusedAge
	if canReply && s.isBusySeed(from, now) && s.redirectRequest(requestID, datagram, from, now) {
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
	if canReply && s.redirectRequest(requestID, datagram, from, now) {
		return true
	}
	s.endpoint.counters.AddDrops(DropShed, 1)
	if canReply && rand.Float64() < max(refusalsPerAdmission/overloadRatio, minRefusalShare) {
		s.sendRefusal(requestID, datagram, from, byte(min(overloadRatio, math.MaxUint8)), nil)
	}
	return true
}

func (s *server) sendRefusal(requestID uint32, request []byte, to netip.AddrPort, ratio byte, signedList []byte) {
	tag := getTag(request)
	refusal := binary.BigEndian.AppendUint32(append(s.refusalBuffer[:0], typeReply), requestID)
	refusal = append(append(append(refusal, tag[:]...), ratio), signedList...)
	_ = s.endpoint.sendDatagrams(refusal, len(refusal), to)
}

// repeatsTag tells a refusal from a sealed reply, which has its counter and ciphertext at that offset.
func repeatsTag(datagram []byte, tag [tagSize]byte) bool {
	return subtle.ConstantTimeCompare(datagram[1+requestIDSize:][:tagSize], tag[:]) == 1
}

// receiveRefusal takes a datagram that repeats the call's tag, and reports whether it was well formed.
func (c *Call) receiveRefusal(datagram []byte, arrivalTime time.Time) bool {
	if c.isRefused {
		return true
	}
	fragment := Fragment{Index: refusalIndex, Data: datagram[refusalSize-1 : refusalSize], ArrivalTime: arrivalTime}
	if signedList := datagram[refusalSize:]; len(signedList) > 0 {
		if fragment.redirect = openRedirect(signedList, c.peer, c.endpoint.networkID); fragment.redirect == nil {
			return false
		}
	}
	c.isRefused = true
	c.onFragment(fragment)
	return true
}
