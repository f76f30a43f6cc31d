// Package wire defines the messages that nodes, bridges and clients exchange.
//
// A request is one type byte followed by the RLP list of its fields. A reply
// is the RLP list alone. On a stream, each message follows its big-endian
// uint32 length. The transport adds the protocol version and the network ID.
//
// A decoder ignores the items after the last field that it knows, in a message
// and in every struct within it. A later version can therefore append fields.
package wire

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"

	"github.com/ethereum/go-ethereum/rlp"

	"github.com/nuvola-mesh/nuvola/internal/base/rlpcodec"
)

// Request is a message that opens an exchange.
type Request interface {
	getType() requestType
}

type requestType byte

const (
	typePing requestType = iota + 1
	typeFindNodes
	typeGet
	typeGetRange
	typeGetState
	typeInventory
	typeChallenge
	typeOffer
	typeDialBack
	typeGetRotations
	_ // Earlier releases send 11 and 12.
	_
	typeGetShards
	typeOfferShards
	typeWatchParts
	typeGetHeaders
	typeWatchHead
)

const (
	typeGetRecentHeaders requestType = iota + 20
	typeWatchSlot
	typeAnnounceBlock
)

func (*Ping) getType() requestType         { return typePing }
func (*FindNodes) getType() requestType    { return typeFindNodes }
func (*Get) getType() requestType          { return typeGet }
func (*GetRange) getType() requestType     { return typeGetRange }
func (*GetState) getType() requestType     { return typeGetState }
func (*Inventory) getType() requestType    { return typeInventory }
func (*Challenge) getType() requestType    { return typeChallenge }
func (*Offer) getType() requestType        { return typeOffer }
func (*DialBack) getType() requestType     { return typeDialBack }
func (*GetRotations) getType() requestType { return typeGetRotations }

var requestConstructors = [math.MaxUint8 + 1]func() Request{
	typePing:         func() Request { return new(Ping) },
	typeFindNodes:    func() Request { return new(FindNodes) },
	typeGet:          func() Request { return new(Get) },
	typeGetRange:     func() Request { return new(GetRange) },
	typeGetState:     func() Request { return new(GetState) },
	typeInventory:    func() Request { return new(Inventory) },
	typeChallenge:    func() Request { return new(Challenge) },
	typeOffer:        func() Request { return new(Offer) },
	typeDialBack:     func() Request { return new(DialBack) },
	typeGetRotations: func() Request { return new(GetRotations) },
	typeGetLease:     func() Request { return new(GetLease) },
	typeOfferLease:   func() Request { return new(OfferLease) },
	typeWatchParts:   func() Request { return new(WatchParts) },
	typeGetHeaders:   func() Request { return new(GetHeaders) },
	typeWatchHead:    func() Request { return new(WatchHead) },
	typeGetShards:    func() Request { return new(GetShards) },
	typeOfferShards:  func() Request { return new(OfferShards) },
	typeForward:      func() Request { return new(Forward) },

	typeGetRecentHeaders: func() Request { return new(GetRecentHeaders) },
	typeWatchSlot:        func() Request { return new(WatchSlot) },
	typeAnnounceBlock:    func() Request { return new(AnnounceBlock) },
	typeExchangeRoots:    func() Request { return new(ExchangeRoots) },
	typeCompareRanges:    func() Request { return new(CompareRanges) },

	typeGetBucket:     func() Request { return new(GetBucket) },
	typeListRuns:      func() Request { return new(ListRuns) },
	typeOfferRun:      func() Request { return new(OfferRun) },
	typePageInventory: func() Request { return new(PageInventory) },
	typeOfferPages:    func() Request { return new(OfferPages) },
	typeFindEntries:   func() Request { return new(FindEntries) },
}

// ErrMalformed marks a message that does not decode or that exceeds a limit.
var ErrMalformed = errors.New("malformed message")

// Encode returns the encoding of a pointer to a message of this package.
func Encode(message any) []byte {
	if get, isGet := message.(*Get); isGet {
		message = get.encodeItem()
	}
	prefix := make([]byte, 0, 1)
	if request, ok := message.(Request); ok {
		prefix = append(prefix, byte(request.getType()))
	}
	if direct, ok := message.(directMessage); ok {
		return encodeDirect(direct, prefix)
	}
	var buffer bytes.Buffer
	buffer.Write(prefix)
	if err := rlp.Encode(&buffer, message); err != nil {
		panic(fmt.Sprintf("wire: %T is not encodable: %v", message, err))
	}
	return buffer.Bytes()
}

// Decode decodes a reply into message and checks its limits. The byte slices of
// a GetReply share the memory of encoded.
func Decode(encoded []byte, message any) (err error) {
	if direct, ok := message.(directMessage); ok {
		err = decodeDirect(encoded, direct)
	} else {
		err = rlpcodec.DecodeKnown(encoded, message)
	}
	if limited, ok := message.(interface{ checkLimits() error }); ok && err == nil {
		err = limited.checkLimits()
	}
	if err != nil {
		return fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	return nil
}

// IsTruncated reports whether encoded ends inside a reply.
func IsTruncated(encoded []byte) bool {
	_, _, err := rlp.SplitList(encoded)
	return errors.Is(err, rlp.ErrValueTooLarge)
}

// DecodeRequest decodes a request of any type and checks its limits.
func DecodeRequest(encoded []byte) (Request, error) {
	if len(encoded) == 0 {
		return nil, fmt.Errorf("%w: empty request", ErrMalformed)
	}
	construct := requestConstructors[encoded[0]]
	if construct == nil {
		return nil, fmt.Errorf("%w: unknown request type %d", ErrMalformed, encoded[0])
	}
	request := construct()
	if err := Decode(encoded[1:], request); err != nil {
		return nil, err
	}
	if get, isGet := request.(*Get); isGet {
		get.decodeItem()
	}
	return request, nil
}

func checkCount(name string, count, limit int) error {
	if count > limit {
		return fmt.Errorf("%s count %d exceeds the limit of %d", name, count, limit)
	}
	return nil
}

const (
	frameLengthSize = 4
	// MaxControlFrameSize bounds the stream messages that carry no content.
	MaxControlFrameSize = 16 << 10
	// initialFrameAllocation is the most that a length field alone can make a reader allocate.
	initialFrameAllocation = 256 << 10
)

// WriteFrame writes data to a stream after its length.
func WriteFrame(writer io.Writer, data []byte) error {
	if _, err := writer.Write(binary.BigEndian.AppendUint32(nil, uint32(len(data)))); err != nil {
		return err
	}
	_, err := writer.Write(data)
	return err
}

// ReadFrame reads one frame of at most sizeLimit bytes.
func ReadFrame(reader io.Reader, sizeLimit int) ([]byte, error) {
	var prefix [frameLengthSize]byte
	if _, err := io.ReadFull(reader, prefix[:]); err != nil {
		return nil, err
	}
	size := int64(binary.BigEndian.Uint32(prefix[:]))
	if size > int64(sizeLimit) {
		return nil, fmt.Errorf("%w: frame of %d bytes exceeds the limit of %d", ErrMalformed, size, sizeLimit)
	}
	buffer := bytes.NewBuffer(make([]byte, 0, min(size, initialFrameAllocation)+bytes.MinRead))
	_, err := io.CopyN(buffer, reader, size)
	return buffer.Bytes(), err
}

// WriteMessage writes a message to a stream as one frame.
func WriteMessage(writer io.Writer, message any) error {
	return WriteFrame(writer, Encode(message))
}

// ReadMessage reads a reply of at most sizeLimit bytes from a stream.
func ReadMessage(reader io.Reader, sizeLimit int, message any) error {
	frame, err := ReadFrame(reader, sizeLimit)
	if err != nil {
		return err
	}
	return Decode(frame, message)
}
