package serving

import (
	"bytes"
	"context"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/headerbatch"
	"github.com/nuvola-mesh/nuvola/internal/record"
	"github.com/nuvola-mesh/nuvola/internal/routing"
	"github.com/nuvola-mesh/nuvola/internal/transport"
	"github.com/nuvola-mesh/nuvola/internal/transport/uplink"
	"github.com/nuvola-mesh/nuvola/internal/wire"
)

// ServeHeaders answers message, which is that of request, from the disk. It returns when the reply is sent.
func (s *Server) ServeHeaders(ctx context.Context, request *transport.Request, message *wire.GetHeaders) {
	if !request.IsValidated && len(message.IDs) > 1 {
		request.RequireValidation() // A forged source address earns no more disk reads than with a Get.
		return
	}
	if s.uplink.GetBacklog(request.From, uplink.PriorityBulk) > wire.MaxBacklog {
		request.ReplyBusy()
		return
	}
	var reply wire.Headers
	blocks := make([]*record.Record, len(message.IDs))
	for index, id := range message.IDs {
		// A scan bypasses the read cache, from which it would evict the popular records.
		if stored, err := s.archive.ReadRecord(id); err == nil && headerbatch.CanPack(stored) {
			blocks[index] = &record.Record{Number: stored.Number, Header: bytes.Clone(stored.Header)} // The copy releases the payload.
		} else {
			contacts, _ := s.table.SelectReferral(id.Position(), 1, 1, routing.SharedRandom, time.Now())
			reply.Contacts = append(reply.Contacts, contacts...)
		}
	}
	reply.Compressed = headerbatch.PackHeaders(blocks)
	if encoded := wire.Encode(&reply); len(encoded) > request.ReplyLimit {
		request.RequireValidation()
	} else {
		<-s.uplink.SendFragments(ctx, request.From, uplink.PriorityBulk, request, 0, transport.CountFragments(len(encoded)), encoded)
	}
}
