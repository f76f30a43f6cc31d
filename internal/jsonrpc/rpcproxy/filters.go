package rpcproxy

import (
	"context"
	"encoding/json"
	"math"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"
)

const (
	// maxFilterTableSize holds the criteria of about 20,000 usual log filters.
	maxFilterTableSize = 8 << 20
	// filterOverhead is the memory of a table entry besides its ID and criteria.
	filterOverhead = 200
)

// errUnknownFilter has geth's message, after which a client creates the filter again.
var errUnknownFilter = &callError{Code: codeServerError, Message: "filter not found"}

// filterTable maps the IDs of the upstream's log filters to the parameters of eth_newFilter. It is safe for concurrent use.
type filterTable struct {
	mutex      sync.Mutex
	parameters *simplelru.LRU[string, string]
	size       int
}

func newFilterTable() *filterTable {
	t := new(filterTable)
	// It fails only if the count is not positive.
	t.parameters, _ = simplelru.NewLRU(math.MaxInt, func(id, parameters string) { t.size -= filterOverhead + len(id) + len(parameters) })
	return t
}

// setParameters removes the filter if parameters is empty.
func (t *filterTable) setParameters(id, parameters string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.parameters.Remove(id); parameters == "" {
		return
	}
	t.parameters.Add(id, parameters)
	for t.size += filterOverhead + len(id) + len(parameters); t.size > maxFilterTableSize; {
		t.parameters.RemoveOldest()
	}
}

func (t *filterTable) getParameters(id string) (parameters string, ok bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.parameters.Get(id)
}

// routeFilter answers eth_getFilterLogs like eth_getLogs, because the upstream may omit pruned logs without an error.
func (c *call) routeFilter(ctx context.Context, encodedParameters json.RawMessage) reply {
	if c.method == "eth_newFilter" {
		answer, id := c.callUpstream(ctx, c.parameters...), ""
		if c.raiseLogRange(ctx, answer.err, 0) {
			answer = c.callUpstream(ctx, c.parameters...)
		}
		if answer.err == nil && json.Unmarshal(answer.result, &id) == nil {
			c.filters.setParameters(id, string(encodedParameters))
		}
		return answer
	}
	var ids []string
	if json.Unmarshal(encodedParameters, &ids) != nil || len(ids) != 1 {
		return c.callUpstream(ctx, c.parameters...) // It names the invalid parameter.
	}
	switch parameters, isKnown := c.filters.getParameters(ids[0]); {
	case c.method == "eth_uninstallFilter":
		c.filters.setParameters(ids[0], "")
	case isKnown:
		c.method, c.parameters = "eth_getLogs", nil
		return c.routeCall(ctx, json.RawMessage(parameters))
	default: // The filter may start at any block.
		return reply{err: errUnknownFilter, source: sourceMesh}
	}
	return c.callUpstream(ctx, c.parameters...)
}
