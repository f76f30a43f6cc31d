package nearcopy

import (
	"context"

	"github.com/nuvola-mesh/nuvola/internal/p2p/routing"
)

// CopyPrefix runs one sweep over the records that share bitCount leading bits with the node.
func (k *Keeper) CopyPrefix(ctx context.Context, bitCount int) int {
	k.scope.Store(newScope(k.Table.GetPosition(), routing.Vicinity{Depth: bitCount}))
	return k.copyMissing(ctx)
}
