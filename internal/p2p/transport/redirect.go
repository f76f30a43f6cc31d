package transport

import (
	"crypto/ed25519"
	"net/netip"
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// A new wallet may know no node but the seeds. So a busy seed refuses its requests with a redirect: a signed list of
// other nodes, which takes no key agreement and a sixth of a reply's bytes. See journal/seed-load.md.

const (
	// redirectContactCount nodes include 3 live ones in 93% of the lists if 30% of the nodes are down.
	redirectContactCount = 6
	// One list and its signature serve maxListUseCount requests, whose replies then take 15 ms of a node's uplink.
	maxListUseCount = 16
	maxListAge      = time.Second
	// A seed is short of CPU while its queue has maxSeedQueueLength requests, or one that has waited for
	// maxSeedQueueAge. Both keep the queue below targetRequestAge.
	maxSeedQueueLength = 32
	maxSeedQueueAge    = targetRequestAge / 2

	redirectContext = "nuvola redirect 1"
)

// Seed is what an endpoint needs to redirect initial requests. Its functions run on the read goroutine.
type Seed struct {
	// SampleContacts returns up to count random live nodes.
	SampleContacts func(count int) []wire.Contact
	// IsUplinkBusy reports whether a reply to the address would wait for the uplink.
	IsUplinkBusy func(to netip.AddrPort) bool
	// ReserveUplink reports whether a redirect of byteCount bytes, with its packet headers, may leave now.
	ReserveUplink func(byteCount int) bool
}

// EnableRedirects makes the endpoint that of a seed. Call it before Serve.
func (e *Endpoint) EnableRedirects(seed Seed) { e.seed = &seed }

// GetRedirect returns the nodes that the responder has named in a refusal, or nil. Their list has the responder's
// signature, but may be a replay of one that it made for another request.
func (f Fragment) GetRedirect() []wire.Contact { return f.redirect }

// redirector has the current list of a seed. Only the read goroutine uses it.
type redirector struct {
	*Seed
	privateKey ed25519.PrivateKey
	networkID  ledger.Hash

	signedList  []byte
	signingTime time.Time
	useCount    int
}

// takeSignedList returns nil if the seed knows too few nodes.
func (r *redirector) takeSignedList(now time.Time) []byte {
	if r.useCount++; r.useCount > maxListUseCount || now.Sub(r.signingTime) > maxListAge {
		r.useCount = 1
		r.signingTime = now
		r.signedList = nil
		if contacts := r.SampleContacts(redirectContactCount); len(contacts) > 0 {
			list := wire.Encode(&wire.Redirect{Contacts: contacts})
			r.signedList = append(ed25519.Sign(r.privateKey, buildRedirectMessage(r.networkID, list)), list...)
		}
	}
	return r.signedList
}

func buildRedirectMessage(networkID ledger.Hash, list []byte) []byte {
	return slices.Concat([]byte(redirectContext), networkID[:], list)
}

// openRedirect returns nil unless signedList is well formed and has the signature of seed.
func openRedirect(signedList []byte, seed wire.Contact, networkID ledger.Hash) []wire.Contact {
	if len(signedList) < ed25519.SignatureSize {
		return nil
	}
	signature, list := signedList[:ed25519.SignatureSize], signedList[ed25519.SignatureSize:]
	var redirect wire.Redirect
	if wire.Decode(list, &redirect) != nil || len(redirect.Contacts) == 0 ||
		!ed25519.Verify(seed.PublicKey[:], buildRedirectMessage(networkID, list), signature) {
		return nil
	}
	return redirect.Contacts
}

// isBusySeed reports whether the endpoint is that of a seed, and a reply to the address would wait.
func (s *server) isBusySeed(to netip.AddrPort, now time.Time) bool {
	if s.redirector == nil {
		return false
	}
	queue := &s.requests.withinShare.queues[classHandshake]
	isQueued := queue.length >= maxSeedQueueLength || queue.length > 0 && now.Sub(queue.first.arrivalTime) > maxSeedQueueAge
	return isQueued || s.redirector.IsUplinkBusy(to)
}

// redirectRequest reports whether it has disposed of a request. It does not if the endpoint is not that
// of a seed, has no list, or the redirect would exceed the amplification limit.
func (s *server) redirectRequest(requestID uint32, datagram []byte, from netip.AddrPort, now time.Time) bool {
	if s.redirector == nil {
		return false
	}
	signedList := s.redirector.takeSignedList(now)
	size := refusalSize + len(signedList)
	if signedList == nil || size > amplificationFactor*len(datagram) {
		return false
	}
	if !s.redirector.ReserveUplink(size + udpOverhead) {
		s.endpoint.counters.AddDrops(DropShed, 1)
		return true
	}
	s.endpoint.counters.AddDrops(DropRedirected, 1)
	s.sendRefusal(requestID, datagram, from, 0, signedList)
	return true
}
