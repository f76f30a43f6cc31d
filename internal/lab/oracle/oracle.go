// Package oracle tells what the right answer to a request is, from the source
// alone. It uses none of the mesh's verification. An Oracle is safe for
// concurrent use.
package oracle

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/history/source"
	"github.com/nuvola-mesh/nuvola/internal/history/source/sourceconfig"
	"github.com/nuvola-mesh/nuvola/internal/history/source/synthetic"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// digestCacheSize holds every piece of the recent blocks several times over.
const digestCacheSize = 1 << 17

// Timeline is a source with a time axis.
type Timeline interface {
	source.Source
	// ReadExtentAt returns the extent at the given time.
	ReadExtentAt(ctx context.Context, at time.Time) (source.Extent, error)
	// ReadHashAt returns the hash of the block that is canonical at the given time.
	ReadHashAt(ctx context.Context, number uint64, at time.Time) (ledger.Hash, error)
	// ReadBlockAt returns exactly the given parts of that block.
	ReadBlockAt(ctx context.Context, number uint64, at time.Time, parts synthetic.Parts) (ledger.Block, error)
	// GetPublishTime returns when a block inside a returned extent first existed.
	GetPublishTime(number uint64) time.Time
}

// Oracle is a Timeline with a cache of digests.
type Oracle struct {
	Timeline
	digests      *lru.Cache[digestKey, func() (string, error)]
	encodedSizes *lru.Cache[digestKey, uint64]
	// blockInterval is 0 unless the source is synthetic.
	blockInterval time.Duration
}

type digestKey struct {
	hash ledger.Hash
	part Part
}

var partsOfKind = map[content.Kind]synthetic.Parts{
	content.KindHeader:   synthetic.PartHeader,
	content.KindBody:     synthetic.PartHeader | synthetic.PartBody,
	content.KindReceipts: synthetic.PartHeader | synthetic.PartReceipts,
	content.KindBlock:    synthetic.AllParts,
	content.KindItem:     synthetic.AllParts,
}

// Open opens the source that config describes.
func Open(ctx context.Context, config sourceconfig.Config) (*Oracle, error) {
	digests, err := lru.New[digestKey, func() (string, error)](digestCacheSize)
	if err != nil {
		return nil, err
	}
	encodedSizes, err := lru.New[digestKey, uint64](digestCacheSize)
	if err != nil {
		return nil, err
	}
	timeline, err := openTimeline(ctx, config)
	if err != nil {
		return nil, err
	}
	opened := &Oracle{Timeline: timeline, digests: digests, encodedSizes: encodedSizes}
	if config.IsSynthetic() {
		opened.blockInterval = config.BlockInterval
	}
	return opened, nil
}

// ComputeAge returns the age of a block at the given time, at which the ledger has blockCount blocks.
// The blocks of a synthetic.FastPhase count as one block interval apart, like those that they stand for.
func (o *Oracle) ComputeAge(number, blockCount uint64, at time.Time) time.Duration {
	return max(at.Sub(o.GetPublishTime(number)), time.Duration(blockCount-1-number)*o.blockInterval)
}

// ComputeEncodedSize returns the size of the header and the compressed payload of a piece of the given kind.
func (o *Oracle) ComputeEncodedSize(kind content.Kind, piece *content.Piece) uint64 {
	size := uint64(len(piece.Header))
	if kind == content.KindHeader {
		return size
	}
	if kind == content.KindItem {
		return size + uint64(len(piece.Item.EncodePayload()))
	}
	key := digestKey{piece.Hash, Part{Kind: kind}}
	payloadSize, isCached := o.encodedSizes.Get(key)
	if !isCached {
		payloadSize = uint64(len(content.EncodeBlockPayload(piece.Block)))
		o.encodedSizes.Add(key, payloadSize)
	}
	return size + payloadSize
}

// ComputeDigest returns the hexadecimal SHA-256 of a piece's number, hash,
// header, body and receipts. The number, and the length that precedes each of
// the last three, are big-endian uint64 values. An item adds further such parts.
func ComputeDigest(piece *content.Piece) string {
	parts := [][]byte{piece.Header, piece.Body, piece.Receipts}
	if piece.Item != nil && piece.Item.Transaction == nil {
		return absentItemDigest
	} else if piece.Item != nil {
		parts = append(parts, listItemParts(piece.Item)...)
	}
	hasher := sha256.New()
	hasher.Write(binary.BigEndian.AppendUint64(nil, piece.Number))
	hasher.Write(piece.Hash[:])
	for _, part := range parts {
		hasher.Write(binary.BigEndian.AppendUint64(nil, uint64(len(part))))
		hasher.Write(part)
	}
	return hex.EncodeToString(hasher.Sum(nil))
}

// CountBytes returns the size of the parts that block has.
func CountBytes(block ledger.Block) uint64 {
	return uint64(len(block.Header) + len(block.Body) + len(block.Receipts))
}

// ReadPiece returns the answer that is right at the given time.
func (o *Oracle) ReadPiece(ctx context.Context, kind content.Kind, number uint64, at time.Time) (*content.Piece, error) {
	return o.ReadPart(ctx, Part{Kind: kind}, number, at)
}

// ReadPart is ReadPiece for any part.
func (o *Oracle) ReadPart(ctx context.Context, part Part, number uint64, at time.Time) (*content.Piece, error) {
	block, err := o.ReadBlockAt(ctx, number, at, partsOfKind[part.Kind])
	piece := &content.Piece{Number: number, Hash: ledger.HashHeader(block.Header), Block: block}
	if err == nil && part.Kind == content.KindItem {
		piece.Block = ledger.Block{Header: block.Header}
		piece.Item, err = extractItem(block, part.Index)
	}
	return piece, err
}

// ReadDigest returns the digest of the answer that is right at the given time,
// or "" if the block does not exist then, and whether the block is final then.
func (o *Oracle) ReadDigest(ctx context.Context, kind content.Kind, number uint64, at time.Time) (digest string, isFinal bool, err error) {
	return o.ReadPartDigest(ctx, Part{Kind: kind}, number, at)
}

// ReadPartDigest is ReadDigest for any part.
func (o *Oracle) ReadPartDigest(ctx context.Context, part Part, number uint64, at time.Time) (digest string, isFinal bool, err error) {
	extent, err := o.ReadExtentAt(ctx, at)
	if err != nil || number >= extent.BlockCount {
		return "", false, err
	}
	hash, err := o.ReadHashAt(ctx, number, at)
	if err != nil {
		return "", false, err
	}
	getDigest, isCached := o.digests.Get(digestKey{hash, part})
	if !isCached {
		getDigest = sync.OnceValues(func() (string, error) {
			piece, err := o.ReadPart(ctx, part, number, at)
			return ComputeDigest(piece), err
		})
		o.digests.Add(digestKey{hash, part}, getDigest)
	}
	digest, err = getDigest()
	return digest, number < extent.FinalCount, err
}
