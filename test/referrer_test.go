//go:build unix

package test

import (
	"context"
	"crypto/sha256"
	"fmt"
	"testing"

	"github.com/nuvola-mesh/nuvola/commitment/commitmenttest"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/fetch"
	"github.com/nuvola-mesh/nuvola/internal/node/gateway"
	"github.com/nuvola-mesh/nuvola/internal/node/gateway/gatewaytest"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
)

// startReferrer runs a gateway that refers to two holders of a block and to a node that
// lacks it, and never relays. It returns the environment of sdk/js/test/e2e/referral.test.ts.
func startReferrer(t *testing.T) []string {
	history := testmesh.NewSegmentedLedger(t, commitmenttest.NewSigners(1), 1, 1, 600_000)
	checkpoint := history.State.Checkpoint().Encode()
	envelope := content.Envelope{Checkpoint: checkpoint, IsProven: true, Header: history.Blocks[0].Header}
	reply := &content.Reply{Envelope: envelope, Payload: history.Records[0].Payload}
	var holders []gateway.Holder
	for _, held := range []*content.Reply{reply, nil, reply} {
		peer := (&gatewaytest.Server{BuildLocalReply: func(content.Key) *content.Reply { return held }}).Start(t).Peer
		holders = append(holders, gateway.Holder{Address: peer.Address, CertificateHashes: peer.CertificateHashes})
	}
	referrer := (&gatewaytest.Server{
		FindHolders: func(context.Context, content.Key) ([]gateway.Holder, int) { return holders, len(reply.Payload) },
		Fetch: func(context.Context, content.Key, func(fetch.Segment)) (*content.Reply, error) {
			return nil, fetch.ErrUnavailable
		},
		BuildLocalReply: func(key content.Key) *content.Reply {
			if key.Kind != content.KindHeader {
				return nil
			}
			return &content.Reply{Envelope: envelope}
		},
	}).Start(t)
	return []string{
		"NUVOLA_REFERRER_URL=" + referrer.URL,
		"NUVOLA_REFERRED_HASH=" + history.Hashes[0].Hex(),
		fmt.Sprintf("NUVOLA_REFERRED_BODY_DIGEST=%x", sha256.Sum256(history.Blocks[0].Body)),
	}
}
