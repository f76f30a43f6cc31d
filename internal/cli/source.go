package cli

import (
	"errors"
	"io/fs"
	"log/slog"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/time/rate"

	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/cli/devnet"
	"github.com/nuvola-mesh/nuvola/internal/history/source"
	"github.com/nuvola-mesh/nuvola/internal/history/source/sourceconfig"
	"github.com/nuvola-mesh/nuvola/internal/publish/chain"
)

const (
	// sourceRetryDelay is a small part of a block interval.
	sourceRetryDelay = time.Second
	// sourceWarningInterval keeps a long outage from filling the log.
	sourceWarningInterval = 30 * time.Second
)

// SourceFlags are --source and its related flags.
type SourceFlags struct {
	command *cobra.Command
	config  sourceconfig.Config
}

// AddSourceFlags adds the source flags to command.
func AddSourceFlags(command *cobra.Command) *SourceFlags {
	flags := &SourceFlags{command: command}
	flags.config.AddFlags(command.Flags())
	return flags
}

// Resolve returns the selected source. If networkFile is a devnet's, the flags
// default to that devnet's.
func (f *SourceFlags) Resolve(networkFile string) (sourceconfig.Config, error) {
	stored, err := devnet.LoadSourceConfig(filepath.Dir(networkFile))
	if err == nil && filepath.Base(networkFile) == devnet.NetworkFileName {
		err = f.adoptDefaults(stored)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return f.config, err
	}
	if err := f.config.Validate(); err != nil {
		return f.config, usageError{err}
	}
	return f.config, nil
}

func (f *SourceFlags) adoptDefaults(stored sourceconfig.Config) error {
	flags := f.command.Flags()
	if flags.Changed("source") && (!stored.IsSynthetic() || !f.config.IsSynthetic()) {
		return nil
	}
	err := replaceDefaults(flags, func() { f.config = stored })
	if !flags.Changed("hash-cache") && f.config.CheckSameLedger(stored) != nil {
		f.config.HashCacheFile = ""
	}
	return err
}

// Open opens the source that Resolve returns.
func (f *SourceFlags) Open(networkFile string) (source.Source, error) {
	config, err := f.Resolve(networkFile)
	if err != nil {
		return nil, err
	}
	return config.Open(f.command.Context())
}

// openWithRetry repeats Open after each transient failure, so that a service can
// start before its full node does. If dataDirectory shows that the source has
// worked before, a refusal counts as transient too.
func (f *SourceFlags) openWithRetry(networkFile, dataDirectory string, logger *slog.Logger) (source.Source, error) {
	warnings := rate.Sometimes{Interval: sourceWarningInterval}
	for ctx := f.command.Context(); ; {
		opened, err := f.Open(networkFile)
		isTransient := errors.Is(err, source.ErrTransient) || errors.Is(err, source.ErrRefused) && chain.HasStoredChain(dataDirectory)
		if !isTransient {
			return opened, err
		}
		warnings.Do(func() { logger.Warn("source is unavailable, retrying", "error", err) })
		if !timing.Sleep(ctx, sourceRetryDelay) {
			return nil, ctx.Err()
		}
	}
}
