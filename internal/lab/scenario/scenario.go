// Package scenario runs named load and fault scenarios on real processes.
//
// Run starts a devnet, samples its disks in the background and calls the
// scenario's Script with a Harness. It then judges the history and the samples
// with package check, and removes the processes and files.
//
// A script is a plain sequence of Harness steps. The first step that fails
// records its error, after which every step returns at once, so scripts have no
// error handling. To add a scenario, append it to Catalog.
package scenario

import (
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/spf13/pflag"

	"github.com/nuvola-mesh/nuvola/internal/cli/devnet"
)

// Scenario is a named experiment.
type Scenario struct {
	Name, Summary string
	// SetDefaults, if set, changes the defaults of the flags.
	SetDefaults func(*Options)
	// AddFlags, if set, adds the scenario's own flags.
	AddFlags func(*pflag.FlagSet)
	// CompleteOptions, if set, derives options from the scenario's own flags.
	CompleteOptions func(*Options)
	// ConfigureDevnet, if set, edits the devnet before it starts.
	ConfigureDevnet func(*devnet.Options)
	// Script runs once every process has started, while the bridge publishes.
	Script func(*Harness)
}

// Catalog lists every scenario.
var Catalog = []Scenario{
	newProductionScenario(), seedOutageScenario, newSeedLoadScenario(),
	peakScenario, newFieldScenario(), newDownloadScenario(), newSharingScenario(), newTabsScenario(),
	fillScenario, replaceScenario, replaceFullScenario, outageScenario, pauseScenario, chaosScenario, byzantineScenario,
	churnScenario, tipScenario, newNewBlocksScenario(), bridgesScenario, hotKeyScenario, newFlashScenario(), overloadScenario,
	idleScenario, rangeScenario, publishScenario, finalityScenario,
	newCapacityScenario(), newTurnoverScenario(), newChosenIDScenario(), newPartitionScenario(), newRecoveryScenario(),
	newDisasterScenario(), indexScenario, newGoodputScenario(),
}

// Run runs scenario. A missed requirement is part of the result; an error means
// that the scenario could not be completed.
func Run(ctx context.Context, scenario Scenario, options Options) (result Result, err error) {
	directory, err := createRunDirectory(options.Directory, scenario.Name)
	if err != nil {
		return Result{}, err
	}
	options.Directory = directory
	defer func() {
		err = errors.Join(err, devnet.Down(directory))
		if options.KeepsFiles {
			fmt.Fprintf(options.Progress, "the run's files are in %s\n", directory)
		} else {
			err = errors.Join(err, os.RemoveAll(directory))
		}
	}()

	if scenario.CompleteOptions != nil {
		scenario.CompleteOptions(&options)
	}
	h := newHarness(ctx, scenario, options)
	defer h.close()
	h.startMesh(scenario)
	if h.IsRunning() {
		scenario.Script(h)
		h.judgeRun()
	}
	return h.result, context.Cause(h.ctx)
}

// createRunDirectory creates a new directory under parent, so that Run deletes
// only its own files.
func createRunDirectory(parent, name string) (string, error) {
	if err := os.MkdirAll(parent, 0o755); err != nil {
		return "", err
	}
	return os.MkdirTemp(parent, "nuvola-"+name+"-")
}
