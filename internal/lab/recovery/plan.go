package recovery

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/pflag"

	"github.com/nuvola-mesh/nuvola/internal/lab/workload"
)

const (
	// sampleSeconds separates two readings of the nodes. Every window starts at a multiple of it.
	sampleSeconds = 5
	// settleSeconds of load, the warm-up included, fill the caches before the first baseline.
	settleSeconds = 35
	// recoverySeconds after a trigger ends, the mesh must be as it was before.
	recoverySeconds = 15
	// windowSeconds gives a p99 20 samples at 150 fetches per second.
	windowSeconds = 20
	// gapSeconds lets the fetches of a baseline end before the trigger starts.
	gapSeconds = sampleSeconds
)

// Plan is a sequence of triggers on one mesh.
type Plan struct {
	Triggers []Trigger
	// DownShare of the nodes are paused from trace time 0 to the end.
	DownShare float64
}

// AddFlags binds p to flags, which also validate it.
func (p *Plan) AddFlags(flags *pflag.FlagSet) {
	flags.Func("trigger", "comma-separated `NAMES` of the triggers to run in sequence: "+formatNames(), p.SetTriggers)
	flags.Func("down", "`SHARE` of the nodes that are silent throughout the triggers, such as 0.3", func(text string) (err error) {
		if p.DownShare, err = strconv.ParseFloat(text, 64); err == nil && p.DownShare >= 0 && p.DownShare < 1 {
			return nil
		}
		return errors.New("expected a fraction from 0 to below 1")
	})
}

func formatNames() string {
	var names []string
	for _, trigger := range catalog {
		names = append(names, trigger.Name)
	}
	return strings.Join(names, ", ")
}

// SetTriggers replaces the triggers with those of a comma-separated list of names.
func (p *Plan) SetTriggers(names string) error {
	p.Triggers = nil
	for name := range strings.SplitSeq(names, ",") {
		index := slices.IndexFunc(catalog, func(t Trigger) bool { return t.Name == strings.TrimSpace(name) })
		switch {
		case index < 0:
			return fmt.Errorf("trigger %q is not one of %s", name, formatNames())
		case len(p.Triggers) > 0 && catalog[index].Name == publishName:
			return fmt.Errorf("trigger %q must be the first", name)
		case len(p.Triggers) > 0 && p.Triggers[len(p.Triggers)-1].isPermanent && !catalog[index].isPermanent:
			return fmt.Errorf("trigger %q cannot follow a permanent one", name)
		}
		p.Triggers = append(p.Triggers, catalog[index])
	}
	return nil
}

// NeedsLargeBlocks reports whether new blocks must have LargeBlockSize.
func (p Plan) NeedsLargeBlocks() bool {
	return slices.ContainsFunc(p.Triggers, func(t Trigger) bool { return t.Name == tipName })
}

// window is the trace time [from, to), in seconds.
type window struct{ from, to int }

func (w window) countSeconds() float64 { return float64(w.to - w.from) }

func convertSeconds(seconds int) time.Duration { return time.Duration(seconds) * time.Second }

// step is a trigger with its windows. The recovered window of one step is the
// baseline of the next. That of a permanent trigger is the end of its active window.
type step struct {
	Trigger
	baseline, active, recovered window
}

// listLevels divides the active window by rate factor.
func (s step) listLevels() (levels []window) {
	length := s.seconds / max(len(s.rateFactors), 1)
	for from := s.active.from; from < s.active.to; from += length {
		levels = append(levels, window{from, from + length})
	}
	return levels
}

func (p Plan) listSteps() (steps []step, endSecond int) {
	baseline := window{settleSeconds, settleSeconds + windowSeconds}
	endSecond = baseline.to
	for _, trigger := range p.Triggers {
		current := step{Trigger: trigger, baseline: baseline}
		// Publishing ends at trace time 0, so its baseline is the one that follows it.
		if trigger.Name != publishName {
			current.active = window{endSecond + gapSeconds, endSecond + gapSeconds + trigger.seconds}
		}
		current.recovered = window{current.active.to + recoverySeconds, current.active.to + recoverySeconds + windowSeconds}
		if trigger.isPermanent {
			current.recovered = window{current.active.to - windowSeconds, current.active.to}
		} else if trigger.Name != publishName {
			baseline = current.recovered
		}
		steps, endSecond = append(steps, current), max(endSecond, current.recovered.to)
	}
	return steps, endSecond
}

// ComputeDuration returns the length of the trace, the warm-up included.
func (p Plan) ComputeDuration() time.Duration {
	_, endSecond := p.listSteps()
	return convertSeconds(endSecond)
}

// ConfigureMix sets the length of the trace and the changes of its load.
func (p Plan) ConfigureMix(mix *workload.Mix) {
	mix.Duration, mix.IgnoresNewBlocks = p.ComputeDuration()-mix.WarmUp, p.NeedsLargeBlocks()
	steps, _ := p.listSteps()
	for _, current := range steps {
		for index, level := range current.listLevels() {
			change := workload.Change{From: convertSeconds(level.from), To: convertSeconds(level.to), RateFactor: 1, Edit: current.editMix}
			if current.rateFactors != nil {
				change.RateFactor = current.rateFactors[index]
			}
			mix.Changes = append(mix.Changes, change)
		}
	}
}
