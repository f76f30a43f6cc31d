package check

import (
	"context"
	"errors"
	"io/fs"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/cli/devnet"
	"github.com/nuvola-mesh/nuvola/internal/lab/disks"
	"github.com/nuvola-mesh/nuvola/internal/lab/history"
	"github.com/nuvola-mesh/nuvola/internal/lab/jsonlines"
	"github.com/nuvola-mesh/nuvola/internal/lab/oracle"
	"github.com/nuvola-mesh/nuvola/internal/publish/bridge"
)

// Input names the evidence of a run.
type Input struct {
	Oracle       *oracle.Oracle
	HistoryFiles []string
	// FaultAt, unless it is 0, divides the summary into phases.
	FaultAt     time.Duration
	SampleFiles []string
	// DevnetDirectory is sampled if it has a manifest and SampleFiles is empty.
	DevnetDirectory string
	// SavedCount is the length of the saved prefix of the ledger, or 0 to ask the devnet's bridge.
	SavedCount uint64
}

// Report is the result of Run.
type Report struct {
	Summary  history.Summary `json:"summary"`
	Verdicts Verdicts        `json:"promises"`
}

// FormatReport returns the report as text.
func (r Report) FormatReport() string {
	return r.Summary.FormatTable() + r.Summary.FormatTotals() + "\n\n" + r.Verdicts.FormatTable()
}

// Run judges the merged histories and the disks.
func Run(ctx context.Context, input Input) (Report, error) {
	checker, summarizer := NewChecker(input.Oracle), history.NewSummarizer(input.FaultAt)
	for _, path := range input.HistoryFiles {
		err := jsonlines.ReadFile(path, func(entry history.Entry) error {
			summarizer.Add(entry)
			return errors.Join(ctx.Err(), checker.AddEntry(ctx, entry))
		})
		if err != nil {
			return Report{}, err
		}
	}
	for _, path := range input.SampleFiles {
		if err := jsonlines.ReadFile(path, func(sample disks.Sample) error { checker.AddSample(sample); return nil }); err != nil {
			return Report{}, err
		}
	}
	if len(input.SampleFiles) == 0 {
		if err := sampleDevnet(ctx, input, checker); err != nil {
			return Report{}, err
		}
	}
	return Report{Summary: summarizer.ComputeSummary(), Verdicts: checker.ComputeVerdicts()}, nil
}

func sampleDevnet(ctx context.Context, input Input, checker *Checker) error {
	manifest, err := devnet.LoadManifest(input.DevnetDirectory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	pids, err := devnet.FindRunning(input.DevnetDirectory)
	if err != nil {
		return err
	}
	var nodes []disks.Node
	for _, process := range manifest.SelectRole(devnet.RoleNode) {
		// A devnet that is down as a whole has lost no node.
		nodes = append(nodes, disks.Node{Directory: process.DataDirectory, CapBytes: process.CapBytes, IsLive: len(pids) == 0 || pids[process.Name()] != 0})
	}
	for _, process := range manifest.SelectRole(devnet.RoleBridge) {
		// Without an answer no block is known to be saved, and P2 is reported as not tested.
		if status := new(bridge.Status); input.SavedCount == 0 && devnet.FetchStatus(ctx, process.StatusURL(), status) == nil {
			input.SavedCount = status.Cursor
		}
	}
	sampler := disks.Sampler{Source: input.Oracle, ListNodes: func() []disks.Node { return nodes }}
	if err := sampler.AddSavedBlocks(ctx, input.SavedCount); err != nil {
		return err
	}
	sample, err := sampler.TakeSample(true)
	checker.AddSample(sample)
	return err
}
