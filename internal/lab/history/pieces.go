package history

import "github.com/nuvola-mesh/nuvola/internal/lab/workload"

// MaxCoveredFloorMs is the floor from which a request may fail, because its link is too slow for its piece.
const MaxCoveredFloorMs = 5000

// IsTooNew reports whether the right answer was "not yet available", which has no piece.
func (e Entry) IsTooNew() bool { return e.Outcome == NotYetAvailable && !e.IsFailure() }

// IsHeader reports whether the request is for the header of a named block that is available.
func (e Entry) IsHeader() bool { return e.Kind == workload.KindHeader && !e.IsPoll() && !e.IsTooNew() }

// IsPayload reports whether the request is for more than the header of a block that is available.
func (e Entry) IsPayload() bool { return e.Kind != workload.KindHeader && !e.IsTooNew() }

// The classes by which production's traffic is judged.
var (
	RecentHeaders = Subset{"recent header", func(e Entry) bool { return e.IsHeader() && e.IsRecent() }}
	OldHeaders    = Subset{"old header", func(e Entry) bool { return e.IsHeader() && !e.IsRecent() }}
	Payloads      = Subset{"payload", Entry.IsPayload}
	PieceClasses  = []Subset{
		RecentHeaders,
		OldHeaders,
		Payloads,
		{"recent payload", func(e Entry) bool { return e.IsPayload() && e.IsRecent() }},
		{"old payload", func(e Entry) bool { return e.IsPayload() && !e.IsRecent() }},
		{"not yet available", Entry.IsTooNew},
		{"poll", Entry.IsPoll},
	}
)
