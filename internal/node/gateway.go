package node

import (
	"context"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/fetch"
	"github.com/nuvola-mesh/nuvola/internal/gateway"
	"github.com/nuvola-mesh/nuvola/internal/transport/uplink"
)

// gatewayBackend implements gateway.Backend.
type gatewayBackend struct {
	*gateway.Survey
	node *node
}

func (b gatewayBackend) FetchReply(ctx context.Context, key content.Key) (*content.Reply, error) {
	if !b.node.meter.AdmitRead(true) {
		return nil, uplink.ErrBudgetSpent
	}
	if reply := b.node.server.BuildReply(key); reply != nil {
		b.node.meter.ChargeRead(true, len(reply.Envelope.Header)+len(reply.Envelope.Checkpoint)+len(reply.Envelope.Proof)+len(reply.Payload))
		return reply, nil
	}
	result, err := b.node.fetchForCache(ctx, fetch.Request{Key: key})
	if err != nil {
		return nil, err
	}
	return result.BuildReply(key.Kind), nil
}

func (b gatewayBackend) GetCheckpoint() []byte {
	if checkpoint := b.node.archive.GetState().Checkpoint(); checkpoint != nil {
		return checkpoint.Encode()
	}
	return nil
}
