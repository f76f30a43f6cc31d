package gateway

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/ledger"
)

const (
	// ChunkSize is the unit in which a payload is divided among its holders. It is under half of an
	// initial congestion window, so that the chunks arrive nearly in order.
	ChunkSize = 16 << 10
	// MinStripeSize is the least share of a payload that is worth a handshake.
	MinStripeSize = 128 << 10
	// minReferredSize is the size from which holders deliver a payload over wifi as soon as a relay.
	minReferredSize = 2 * MinStripeSize
	// MaxHolderCount uplinks of 20 Mbit/s fill a downlink of 50.
	MaxHolderCount = 3
	// StatusReferral is the status of a response whose body is a Referral.
	StatusReferral = http.StatusMultipleChoices
	// ReferralNonce starts the nonce of a request that accepts a Referral.
	ReferralNonce = "refer"
)

// Referral tells a client to download a payload from its holders. Only Prefix is the gateway's own word.
type Referral struct {
	// Prefix is the bytes of the encoded content.Reply before its payload.
	Prefix      hexutil.Bytes `json:"prefix"`
	BlockHash   ledger.Hash   `json:"block_hash"`
	PayloadSize int           `json:"payload_size"`
	// Holders have announced the same manifest.
	Holders []Holder `json:"holders"`
}

// Holder is what a client needs to open a session with a node.
type Holder struct {
	Address           netip.AddrPort `json:"address"`
	CertificateHashes []ledger.Hash  `json:"certificate_hashes"`
}

// referToHolders returns false if the node should send the piece itself. It refers only
// for a block whose header it has, because the mean size of older ones is below minReferredSize.
func (g *Gateway) referToHolders(ctx context.Context, client netip.Addr, key content.Key) (response, bool) {
	if g.config.FindHolders == nil || !hasStripes(key.Kind) || !g.limits.admitFetch(client, time.Now()) {
		return response{}, false
	}
	defer g.limits.fetches.release(client, 1)
	header := g.config.BuildLocalReply(content.Key{Kind: content.KindHeader, Reference: key.Reference})
	if header == nil {
		return response{}, false
	}
	hash := ledger.HashHeader(header.Envelope.Header)
	key.Reference = content.ByHash(hash)
	if g.limits.lookups.isMeshSlow() || g.config.BuildLocalReply(key) != nil {
		return response{}, false
	}
	holders, payloadSize := g.config.FindHolders(ctx, key)
	if len(holders) == 0 {
		return response{}, false
	}
	envelope := header.Envelope
	envelope.LeaseVersion = g.getCurrentLease().GetVersion()
	referral := Referral{encodeReplyPrefix(&envelope, payloadSize), hash, payloadSize, holders}
	body, _ := json.Marshal(referral) // It always encodes.
	return newResponse(StatusReferral, replyContentType, cacheNever, body), true
}

func hasStripes(kind content.Kind) bool {
	return kind == content.KindBody || kind == content.KindReceipts || kind == content.KindBlock
}

// FormatStripePath returns the path of the chunks firstChunk, firstChunk+step and so on of a payload.
func FormatStripePath(kind content.Kind, hash ledger.Hash, firstChunk, step int) string {
	return fmt.Sprintf("/v1/stripe/%v/%v/%d/%d", kind, content.ByHash(hash), firstChunk, step)
}

// serveStripe answers KIND/BLOCK/FIRST/STEP from the node's own copy. It starts no lookup.
func (g *Gateway) serveStripe(client netip.Addr, argument string) (response, error) {
	fields := strings.Split(argument, "/")
	if len(fields) != 4 {
		return response{}, fmt.Errorf("stripe is %q, expected KIND/BLOCK/FIRST/STEP", argument)
	}
	key, _, err := parsePiecePath(fields[0], fields[1])
	if err != nil {
		return response{}, err
	}
	firstChunk, firstErr := strconv.ParseUint(fields[2], 10, 16)
	step, stepErr := strconv.ParseUint(fields[3], 10, 8)
	if firstErr != nil || stepErr != nil || step == 0 || !hasStripes(key.Kind) {
		return response{}, fmt.Errorf(
			"stripe is %q, expected a kind with a payload, FIRST from 0 to 65535 and STEP from 1 to 255", argument)
	}
	if g.isUplinkBusy() || !g.limits.admitFetch(client, time.Now()) {
		return g.refuseRequest(), nil
	}
	defer g.limits.fetches.release(client, 1)
	var reply *content.Reply
	if g.config.BuildLocalReply != nil {
		reply = g.config.BuildLocalReply(key)
	}
	if reply == nil {
		return newTextResponse(http.StatusNotFound, "the node does not hold the piece"), nil
	}
	return newStripeResponse(reply.Payload, int(firstChunk), int(step)), nil
}

// newStripeResponse copies the chunks, because the buffer limit counts only them, and payload may be read from disk.
func newStripeResponse(payload []byte, firstChunk, step int) response {
	var chunks [][]byte
	for offset := firstChunk * ChunkSize; offset < len(payload); offset += step * ChunkSize {
		chunks = append(chunks, payload[offset:min(offset+ChunkSize, len(payload))])
	}
	return newResponse(http.StatusOK, replyContentType, cacheNever, slices.Concat(chunks...))
}
