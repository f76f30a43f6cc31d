package multihost

import "github.com/nuvola-mesh/nuvola/internal/lab/history"

// listClasses returns the classes of a replay's summary, and then those of "scenario production".
func listClasses() []history.Subset {
	classes := history.ListClasses()
	addClass := func(name string, contains func(history.Entry) bool) {
		classes = append(classes, history.Subset{Name: name, Contains: func(e history.Entry) bool {
			return e.LinkClass != "" && !e.IsWarmUp && contains(e)
		}})
	}
	for _, piece := range history.PieceClasses {
		for _, link := range history.LinkClasses {
			addClass(piece.Name+" "+link, func(e history.Entry) bool { return e.LinkClass == link && piece.Contains(e) })
		}
	}
	addClass("first header", func(e history.Entry) bool { return e.IsNewClient && e.IsHeader() })
	addClass("floor under 5 s", func(e history.Entry) bool { return e.FloorMs < history.MaxCoveredFloorMs })
	return classes
}

// hasWaits reports whether a report tells what the requests of class waited for.
func hasWaits(class string) bool {
	switch class {
	case history.ClassOverall, "recent header wifi", "payload wifi", "payload cellular":
		return true
	}
	return false
}
