package node

import (
	"context"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/fetch"
	"github.com/nuvola-mesh/nuvola/internal/gateway"
)

// gatewayBackend implements gateway.Backend.
type gatewayBackend struct {
	*gateway.Survey
	node *node
}

func (b gatewayBackend) FetchReply(ctx context.Context, key content.Key) (*content.Reply, error) {
	if reply := b.node.server.BuildReply(key); reply != nil {
		return reply, nil
	}
	result, err := b.node.fetchPiece(ctx, fetch.Request{Key: key})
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
