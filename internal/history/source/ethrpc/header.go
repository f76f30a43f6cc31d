package ethrpc

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/nuvola-mesh/nuvola/ledger"
)

// headerReply is the header of a JSON header or block.
type headerReply struct {
	hash, parentHash ledger.Hash
	number, time     uint64
	// formatErr is set if this version cannot rebuild a header with that hash from the JSON.
	// The other fields are then unchecked until confirmHeaders has succeeded.
	formatErr error
	// header is valid only without formatErr.
	header types.Header
}

func (r *headerReply) UnmarshalJSON(data []byte) error {
	var reported struct {
		Hash, ParentHash  ledger.Hash
		Number, Timestamp hexutil.Uint64
	}
	if err := json.Unmarshal(data, &reported); err != nil {
		return err
	}
	*r = headerReply{
		hash: reported.Hash, parentHash: reported.ParentHash, number: uint64(reported.Number), time: uint64(reported.Timestamp),
	}
	err := r.header.UnmarshalJSON(data)
	if err == nil && r.header.Hash() != r.hash {
		err = fmt.Errorf("the header fields hash to %s, but the reported hash is %s", r.header.Hash(), r.hash)
	}
	r.formatErr = ledger.ExplainSourceError(r.time, err)
	return nil
}

// rawHeaderReply is a header as a string of hexadecimal RLP.
type rawHeaderReply struct{ encoded []byte }

func (r *rawHeaderReply) UnmarshalJSON(data []byte) error {
	return decodeHexString(data, func(encoded []byte) error {
		r.encoded = encoded
		return nil
	})
}

// confirmHeaders checks each reply that has a formatErr against the header's RLP, which needs no knowledge of its fork.
func (s *Source) confirmHeaders(ctx context.Context, replies ...*headerReply) error {
	var unconfirmed []*headerReply
	var calls []*call
	for _, reply := range replies {
		if reply.formatErr != nil {
			unconfirmed = append(unconfirmed, reply)
			calls = append(calls, newCall(new(rawHeaderReply), "debug_getRawHeader", hexutil.Uint64(reply.number)))
		}
	}
	if err := s.caller.executeCalls(ctx, calls...); err != nil {
		first := unconfirmed[0]
		return s.wrapError(first.number, fmt.Errorf("%w; without the debug API, its RLP is unknown: %w", first.formatErr, err))
	}
	for index, reply := range unconfirmed {
		encoded := calls[index].result.(*rawHeaderReply).encoded
		link, err := ledger.DecodeHeaderLink(encoded)
		if hash := ledger.HashHeader(encoded); err == nil && (hash != reply.hash || link.Number != reply.number) {
			err = fmt.Errorf("its RLP has number %d and hash %s, but the reported hash is %s", link.Number, hash, reply.hash)
		}
		if err != nil {
			return s.wrapError(reply.number, errors.Join(reply.formatErr, err))
		}
		reply.parentHash = link.ParentHash
		reply.time = link.Time
		if _, err := ledger.DecodeHeader(encoded); err != nil {
			s.hasUnknownFork.Store(true)
		}
	}
	return nil
}
