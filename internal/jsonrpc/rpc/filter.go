package rpc

import (
	"cmp"
	"encoding/json"
	"errors"

	"github.com/ethereum/go-ethereum/common"
	gethrpc "github.com/ethereum/go-ethereum/rpc"

	"github.com/nuvola-mesh/nuvola/internal/jsonrpc/ethjson"
)

// logFilter is the argument of eth_getLogs.
type logFilter struct {
	ethjson.LogFilter
	blockHash          *common.Hash
	fromBlock, toBlock gethrpc.BlockNumber
}

// LogMatcher applies the address and topics of an argument of eth_getLogs, from whose JSON it is decoded.
type LogMatcher struct{ logFilter }

func (f *logFilter) UnmarshalJSON(data []byte) (err error) {
	// The type's name appears in the errors of encoding/json.
	type input struct {
		Address   any                  `json:"address"`
		BlockHash *common.Hash         `json:"blockHash"`
		FromBlock *gethrpc.BlockNumber `json:"fromBlock"`
		ToBlock   *gethrpc.BlockNumber `json:"toBlock"`
		Topics    []any                `json:"topics"`
	}
	var fields input
	if err := json.Unmarshal(data, &fields); err != nil {
		return err
	}
	if fields.BlockHash != nil && cmp.Or(fields.FromBlock, fields.ToBlock) != nil {
		return errors.New("cannot specify both BlockHash and FromBlock/ToBlock, choose one or the other")
	}
	latest := new(gethrpc.LatestBlockNumber)
	*f = logFilter{blockHash: fields.BlockHash, fromBlock: *cmp.Or(fields.FromBlock, latest), toBlock: *cmp.Or(fields.ToBlock, latest)}
	f.LogFilter, err = ethjson.ParseLogFilter(fields.Address, fields.Topics)
	return err
}
