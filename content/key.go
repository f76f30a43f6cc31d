package content

import (
	"encoding/hex"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/nuvola-mesh/nuvola/ledger"
)

// Kind selects the piece of a block that a request asks for.
type Kind uint8

// The kinds of content. The values are part of the protocol.
const (
	KindHeader Kind = iota
	KindBody
	KindReceipts
	// KindBlock is the header, the body and the receipts together.
	KindBlock
	// KindTile is 256 consecutive block hashes. Its reference is the tile index.
	KindTile
	// KindItem is the header, and one transaction with its receipt.
	KindItem
	// KindBucket is the header, and buckets of the transaction index that a BucketQuery selects.
	KindBucket
	// KindCount is the number of kinds.
	KindCount
)

var kindNames = []string{"header", "body", "receipts", "block", "tile", "item", "bucket"}

// IsDerived reports whether a holder builds the payload for each request, from a block and Key.Index.
// Such a payload is small, and has one segment.
func (k Kind) IsDerived() bool { return k == KindItem || k == KindBucket }

// ParseKind parses "header", "body", "receipts" or "block".
func ParseKind(text string) (Kind, error) {
	index := slices.Index(kindNames[:KindTile], normalizeText(text))
	if index < 0 {
		return 0, fmt.Errorf("unknown kind %q: expected header, body, receipts or block", text)
	}
	return Kind(index), nil
}

// String returns the name of the kind.
func (k Kind) String() string {
	if k >= KindCount {
		return fmt.Sprintf("kind %d", uint8(k))
	}
	return kindNames[k]
}

type referenceForm uint8

const (
	formNumber referenceForm = iota
	formHash
	formLatest
)

// Reference identifies a block by number, by hash or as the latest one. The
// zero value is block 0. References are comparable.
type Reference struct {
	form   referenceForm
	number uint64
	hash   ledger.Hash
}

// ByNumber returns the reference to a block number.
func ByNumber(number uint64) Reference { return Reference{form: formNumber, number: number} }

// ByHash returns the reference to a block hash.
func ByHash(hash ledger.Hash) Reference { return Reference{form: formHash, hash: hash} }

// Latest returns the reference to the newest retrievable block.
func Latest() Reference { return Reference{form: formLatest} }

// Number returns the block number, if the reference is one.
func (r Reference) Number() (uint64, bool) { return r.number, r.form == formNumber }

// Hash returns the block hash, if the reference is one.
func (r Reference) Hash() (ledger.Hash, bool) { return r.hash, r.form == formHash }

// IsLatest reports whether the reference is Latest.
func (r Reference) IsLatest() bool { return r.form == formLatest }

// String returns the reference in the form that ParseReference accepts.
func (r Reference) String() string {
	switch r.form {
	case formHash:
		return r.hash.Hex()
	case formLatest:
		return "latest"
	default:
		return strconv.FormatUint(r.number, 10)
	}
}

// ParseReference parses "latest", a decimal number, a number of at most 16
// hexadecimal digits after "0x", or a hash of 64 hexadecimal digits.
func ParseReference(text string) (Reference, error) {
	const maxHexDigits, maxDecimalDigits = 16, 20
	normalized := normalizeText(text)
	if normalized == "latest" {
		return Latest(), nil
	}
	digits, hasPrefix := strings.CutPrefix(normalized, "0x")
	if hash, err := hex.DecodeString(digits); err == nil && len(hash) == len(ledger.Hash{}) {
		if !hasPrefix && strings.Trim(digits, "0123456789") == "" {
			return Reference{}, fmt.Errorf("ambiguous block reference %q: add the 0x prefix if it is a hash", text)
		}
		return ByHash(ledger.Hash(hash)), nil
	}
	base, maxDigits := 10, maxDecimalDigits
	if hasPrefix {
		base, maxDigits = 16, maxHexDigits
	}
	number, err := strconv.ParseUint(digits, base, 64)
	if err != nil || len(digits) > maxDigits {
		return Reference{}, fmt.Errorf("invalid or ambiguous block reference %.80q: expected a decimal number, "+
			"0x and at most 16 hexadecimal digits, a hash of 64 hexadecimal digits, or latest", text)
	}
	return ByNumber(number), nil
}

func normalizeText(text string) string {
	return strings.ToLower(strings.TrimSpace(strings.TrimPrefix(text, "\ufeff")))
}

// Key is what a client asks for: one kind of piece of one block.
type Key struct {
	Kind      Kind
	Reference Reference
	// Index is that of the transaction for KindItem, and an encoded BucketQuery for KindBucket.
	Index uint64
}

// String returns the kind and the reference.
func (k Key) String() string {
	if k.Kind.IsDerived() {
		return fmt.Sprintf("%v %d of block %v", k.Kind, k.Index, k.Reference)
	}
	return k.Kind.String() + " " + k.Reference.String()
}

// Piece is verified content.
type Piece struct {
	// Number is the block number, or the tile index for KindTile.
	Number uint64
	Hash   ledger.Hash
	// Finalized is false for a block that a reorganization can still replace.
	Finalized bool
	// Unconfirmed is true for a block that is too new to be returned by number by default.
	Unconfirmed bool
	// Confirmations is the number of the block's descendants in the signed checkpoint
	// that proves it: 0 for the head, and 0 if no signer is trusted.
	Confirmations uint64
	// Block holds canonical RLP: always the header, and the body and the
	// receipts if they were requested.
	ledger.Block
	// TileHashes is set for KindTile only.
	TileHashes []ledger.Hash
	// Item is set for KindItem only.
	Item *Item
	// Buckets is set for KindBucket only. The first is that of this block.
	Buckets []Bucket
}
