package byzantine

import (
	"crypto/ed25519"

	"github.com/nuvola-mesh/nuvola/internal/node"
	"github.com/nuvola-mesh/nuvola/internal/p2p/routing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

// EnableCensorship makes a node without another behavior censor whenever
// getAccomplices returns contacts. It then refers only to those, and either claims
// absence or withholds payloads, depending on its key. It still passes storage challenges.
func EnableCensorship(config *node.Config, getAccomplices func() []wire.Contact) {
	if config.WrapHandler != nil {
		return
	}
	config.WrapHandler = func(honest transport.Handler, key ed25519.PrivateKey) transport.Handler {
		censor := &handler{onRequest: honest.HandleRequest}
		if key[0]%2 == 0 {
			installAbsenceClaimer(censor)
		} else {
			installWithholder(censor)
		}
		editReplies(censor, func(request *wire.FindNodes, reply *wire.Nodes) {
			reply.Contacts = routing.SampleSlice(getAccomplices(), int(request.Count))
		})
		editReplies(censor, func(request *wire.Get, reply *wire.GetReply) {
			reply.Contacts = routing.SampleSlice(getAccomplices(), int(request.ReferralCount))
		})
		return &handler{onStream: honest.HandleStream, onRequest: func(request *transport.Request) {
			if len(getAccomplices()) > 0 {
				censor.HandleRequest(request)
			} else {
				honest.HandleRequest(request)
			}
		}}
	}
}
