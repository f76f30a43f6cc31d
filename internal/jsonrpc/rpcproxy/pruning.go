package rpcproxy

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"strings"

	gethrpc "github.com/ethereum/go-ethereum/rpc"
)

// This file rewrites the parameters whose meaning changes when the upstream prunes.

// replaceEarliest replaces the tag "earliest", which a pruned geth takes for its oldest block, with block 0.
func (c *call) replaceEarliest() {
	const tag, number = `"earliest"`, `"0x0"`
	if namespace, _, _ := strings.Cut(c.method, "_"); namespace != "eth" && namespace != "debug" && namespace != "trace" {
		return
	}
	for i, parameter := range c.parameters {
		var members map[string]json.RawMessage
		if encoded := parameter.(json.RawMessage); string(encoded) == tag {
			c.parameters[i] = json.RawMessage(number)
		} else if bytes.Contains(encoded, []byte(tag)) && json.Unmarshal(encoded, &members) == nil {
			for name, value := range members {
				if lower := strings.ToLower(name); string(value) == tag && (lower == "blocknumber" || lower == "fromblock" || lower == "toblock") {
					members[name] = json.RawMessage(number)
				}
			}
			c.parameters[i] = members
		}
	}
}

// raiseLogRange moves the bounds of the log criteria in parameter index up to the upstream's oldest block, if the upstream
// has replied with refusal and they start below it. It reports whether it did. New logs never belong to such old blocks.
func (c *call) raiseLogRange(ctx context.Context, refusal error, index int) bool {
	if _, isReply := errors.AsType[*callError](refusal); !isReply || index >= len(c.parameters) {
		return false
	}
	var filter logFilter
	if encoded, _ := c.parameters[index].(json.RawMessage); json.Unmarshal(encoded, &filter) != nil {
		return false
	}
	from, to := resolveBound(filter.FromBlock), resolveBound(filter.ToBlock)
	if from < 0 || to >= 0 && to < from {
		return false
	}
	oldest, err := c.resolveTag(ctx, gethrpc.EarliestBlockNumber)
	if err != nil || from >= oldest {
		return false
	}
	if to >= 0 {
		to = max(to, oldest)
	}
	c.parameters[index] = filter.withRange(oldest, to)
	return true
}
