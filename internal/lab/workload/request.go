// Package workload defines request traces and generates the reference mix.
//
// A trace is JSON Lines with one Request on each line.
package workload

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/lab/jsonlines"
)

// Keyword is a value of "kind" or "by". Decoding ignores letter case and
// surrounding spaces.
type Keyword string

// The values of Request.Kind and Request.By.
const (
	KindHeader   Keyword = "header"
	KindBody     Keyword = "body"
	KindReceipts Keyword = "receipts"
	KindBlock    Keyword = "block"
	KindItem     Keyword = "item"
	ByNumber     Keyword = "number"
	ByHash       Keyword = "hash"
	ByLatest     Keyword = "latest"
)

// FirstCarrierClient is the lowest Request.Client of a flash crowd behind one carrier address.
const FirstCarrierClient = 1 << 40

// maxTraceDuration keeps at_ms far from the overflow of a time.Duration.
const maxTraceDuration = 365 * 24 * time.Hour

// UnmarshalText implements encoding.TextUnmarshaler.
func (k *Keyword) UnmarshalText(text []byte) error {
	*k = Keyword(strings.ToLower(strings.TrimSpace(string(text))))
	return nil
}

// Request is one line of a trace.
type Request struct {
	// AtMs is the scheduled send time, counted from trace time 0.
	AtMs float64 `json:"at_ms"`
	// Client identifies the client that sends the request.
	Client int64   `json:"client"`
	Kind   Keyword `json:"kind"`
	By     Keyword `json:"by"`
	// A trace sets exactly one of Number and BehindHead, unless By is ByLatest.
	Number     *uint64 `json:"number,omitempty"`
	BehindHead *uint64 `json:"behind_head,omitempty"`
	// A trace sets exactly one of Index and IndexShare for KindItem. IndexShare, from 0 to below 1,
	// is the part of the block's transactions that precede the item.
	Index      *uint64  `json:"index,omitempty"`
	IndexShare *float64 `json:"index_share,omitempty"`
	// IsWarmUp marks a request that only creates a future returning client.
	IsWarmUp bool `json:"warm_up,omitempty"`
	// IsHot marks a request for the hot block.
	IsHot bool `json:"hot,omitempty"`
}

// ToMilliseconds converts duration to the unit of traces and histories.
func ToMilliseconds(duration time.Duration) float64 {
	return float64(duration.Microseconds()) / 1000
}

// GetOffset returns AtMs as a duration.
func (r Request) GetOffset() time.Duration {
	return time.Duration(r.AtMs * float64(time.Millisecond))
}

// ParseKind returns the kind of content that the request asks for.
func (r Request) ParseKind() (content.Kind, error) {
	if r.Kind == KindItem {
		return content.KindItem, nil
	}
	return content.ParseKind(string(r.Kind))
}

// IsPoll reports whether the request is for the latest block.
func (r Request) IsPoll() bool { return r.By == ByLatest }

// Validate reports the first invalid field.
func (r Request) Validate() error {
	switch {
	case r.AtMs < 0 || r.AtMs > ToMilliseconds(maxTraceDuration):
		return fmt.Errorf("at_ms %g is not between 0 and one year", r.AtMs)
	case !slices.Contains([]Keyword{KindHeader, KindBody, KindReceipts, KindBlock, KindItem}, r.Kind):
		return fmt.Errorf("kind %q is not header, body, receipts, block or item", r.Kind)
	case r.Kind != KindItem && (r.Index != nil || r.IndexShare != nil):
		return fmt.Errorf("kind %q has no index or index_share", r.Kind)
	case r.Kind == KindItem && ((r.Index == nil) == (r.IndexShare == nil) || r.IsPoll()):
		return errors.New("an item needs exactly one of index and index_share, and a block by number or hash")
	case r.IndexShare != nil && (*r.IndexShare < 0 || *r.IndexShare >= 1):
		return fmt.Errorf("index_share %g is not from 0 to below 1", *r.IndexShare)
	case r.IsPoll():
		return nil
	case r.By != ByNumber && r.By != ByHash:
		return fmt.Errorf("by %q is not number, hash or latest", r.By)
	case (r.Number == nil) == (r.BehindHead == nil):
		return errors.New("expected exactly one of number and behind_head")
	}
	return nil
}

// Shard selects the clients whose value is Index modulo Count. The zero Shard
// selects all. *Shard implements pflag.Value.
type Shard struct {
	Index, Count uint64
}

// Set parses "i/n".
func (s *Shard) Set(text string) error {
	indexText, countText, _ := strings.Cut(text, "/")
	index, indexErr := strconv.ParseUint(strings.TrimSpace(indexText), 10, 32)
	count, countErr := strconv.ParseUint(strings.TrimSpace(countText), 10, 32)
	if indexErr != nil || countErr != nil || index >= count {
		return fmt.Errorf("shard %q is not i/n with 0 <= i < n", text)
	}
	*s = Shard{Index: index, Count: count}
	return nil
}

// String implements pflag.Value.
func (s Shard) String() string { return fmt.Sprintf("%d/%d", s.Index, max(s.Count, 1)) }

// Type implements pflag.Value.
func (Shard) Type() string { return "i/n" }

// ReadFile returns the requests of shard in the trace at path, ordered by time.
func ReadFile(path string, shard Shard) ([]Request, error) {
	var requests []Request
	err := jsonlines.ReadFile(path, func(request Request) error {
		if uint64(request.Client)%max(shard.Count, 1) == shard.Index {
			requests = append(requests, request)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	slices.SortStableFunc(requests, func(a, b Request) int { return cmp.Compare(a.AtMs, b.AtMs) })
	return requests, nil
}
