package monitor

import (
	_ "embed"
	"fmt"
	"html/template"
	"maps"
	"math/bits"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/nuvola-mesh/nuvola/network"
)

//go:embed page.html
var pageSource string

const (
	// maxCellCount keeps a cell of the map 5 pixels wide on a phone, in rows of maxColumnCount.
	maxCellCount   = 1024
	maxColumnCount = 64
	// maxShownRangeCount keeps the page small. It links to the whole list.
	maxShownRangeCount = 200
	// repairThreshold is the copy count below which repair does not wait.
	repairThreshold = 12
	// staleAge equals the threshold of NuvolaMonitorStalled.
	staleAge = 10 * time.Minute
	// The page needs no script and no other resource.
	contentSecurityPolicy = "default-src 'none'; style-src 'unsafe-inline'; img-src data:"
)

// cell is one or several adjacent regions of the map.
type cell struct {
	Class, Title string
}

// bar is one row of a bar chart.
type bar struct {
	Label, Class, Count string
	Percent             float64
}

type page struct {
	*Report
	RoundTime, Age string
	IsStale        bool
	Facts          []fact
	RangeLists     []rangeList
	Cells          []cell
	ColumnCount    int
	CopyBars       []bar
	ReleaseBars    []bar
}

// classifyCopyCount returns a CSS class.
func classifyCopyCount(copyCount *int) string {
	switch {
	case copyCount == nil:
		return "unknown"
	case *copyCount == 0:
		return "lost"
	case *copyCount < network.SavedCopies:
		return "unsaved"
	case *copyCount < repairThreshold:
		return "low"
	default:
		return "good"
	}
}

// listCells gives each cell the fewest copies of its regions.
func listCells(regions []Region) (cells []cell) {
	regionsPerCell := max(len(regions)/maxCellCount, 1)
	depth := bits.Len(uint(len(regions)/regionsPerCell)) - 1
	for members := range slices.Chunk(regions, regionsPerCell) {
		var merged Region
		for _, region := range members {
			merged.NodeCount += region.NodeCount
			if region.MinCopies != nil {
				lowerMinimum(&merged.MinCopies, *region.MinCopies)
			}
		}
		const shownBits = 16
		title := fmt.Sprintf("IDs %04x/%d: %d nodes", len(cells)<<(shownBits-depth), depth, merged.NodeCount)
		if merged.MinCopies != nil {
			title += fmt.Sprintf(", fewest copies %d", *merged.MinCopies)
		}
		cells = append(cells, cell{classifyCopyCount(merged.MinCopies), title})
	}
	return cells
}

func newBar(label, class string, count, totalCount int) bar {
	percent := 100 * float64(count) / float64(totalCount)
	return bar{Label: label, Class: class, Count: formatCount(count), Percent: percent}
}

func buildPage(report *Report, now time.Time) page {
	if report == nil {
		return page{}
	}
	age := now.Sub(report.StartTime)
	built := page{
		Report: report, RoundTime: formatTime(report.StartTime), Age: age.Round(time.Second).String(),
		IsStale: age > staleAge, Facts: report.listFacts(), RangeLists: report.listRanges(maxShownRangeCount),
		Cells: listCells(report.Regions),
	}
	built.ColumnCount = min(len(built.Cells), maxColumnCount)
	recordCount := 0
	for _, count := range report.CopiesHistogram {
		recordCount += count
	}
	for _, copyCount := range slices.Sorted(maps.Keys(report.CopiesHistogram)) {
		built.CopyBars = append(built.CopyBars,
			newBar(fmt.Sprint(copyCount), classifyCopyCount(&copyCount), report.CopiesHistogram[copyCount],
				recordCount))
	}
	for _, release := range report.Releases {
		built.ReleaseBars = append(built.ReleaseBars,
			newBar(release.Name, "plain", release.NodeCount, report.ReachableNodeCount))
	}
	return built
}

// getPageTemplate parses the template at its first use, so that other commands do not pay for it.
var getPageTemplate = sync.OnceValue(func() *template.Template {
	return template.Must(template.New("page").Parse(pageSource))
})

func writePage(writer http.ResponseWriter, report *Report, now time.Time) {
	writer.Header().Set("Content-Type", "text/html; charset=utf-8")
	writer.Header().Set("Content-Security-Policy", contentSecurityPolicy)
	writer.Header().Set("Cache-Control", "no-store")
	_ = getPageTemplate().Execute(writer, buildPage(report, now)) // An error means that the client has disconnected.
}
