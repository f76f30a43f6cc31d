package cli

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/network"
)

// readingFlags are the flags of the commands that make one verified query.
type readingFlags struct {
	loadNetwork   func() (*network.Config, error)
	timeout       *time.Duration
	confirmations *uint64
	isTraced      *bool
}

func addReadingFlags(command *cobra.Command) readingFlags {
	return readingFlags{
		loadNetwork: AddNetworkFlag(command).Load,
		timeout: addTimeoutFlag(command, client.DefaultTimeout,
			"time limit of the fetch; the default starts again while the piece keeps arriving"),
		confirmations: addConfirmationsFlag(command),
		isTraced: command.Flags().
			Bool("trace", false, "show each peer contacted, with timings, on standard error"),
	}
}

// readingSession is the client of one query, and the context that applies its flags.
type readingSession struct {
	ctx    context.Context
	cancel context.CancelFunc
	config *network.Config
	client *client.Client
}

func (f readingFlags) openSession(command *cobra.Command, hooks *Hooks) (*readingSession, error) {
	config, err := f.loadNetwork()
	if err != nil {
		return nil, err
	}
	options := client.Options{
		LeaseFile:     getLeaseFile(config),
		Confirmations: f.confirmations,
		WrapSocket:    hooks.WrapSocket,
	}
	session := &readingSession{ctx: command.Context(), cancel: func() {}, config: config}
	if session.client, err = client.New(config, options); err != nil {
		return nil, err
	}
	if command.Flags().Changed("timeout") {
		session.ctx, session.cancel = context.WithTimeout(session.ctx, *f.timeout)
	}
	if *f.isTraced {
		session.ctx = client.WithTrace(session.ctx, func(event client.TraceEvent) { command.PrintErrln(event) })
	}
	return session, nil
}

func (s *readingSession) close() {
	s.cancel()
	_ = s.client.Close() // It only saves the lease, which the next query fetches again.
}

func warnIfNotFinal(command *cobra.Command, piece *content.Piece) {
	if !piece.Finalized {
		command.PrintErrf("block %d is not finalized: a reorganization can still replace it\n", piece.Number)
	}
	if piece.Unconfirmed {
		command.PrintErrf("block %d is unconfirmed: it has %d of %d confirmations\n",
			piece.Number, piece.Confirmations, commitment.PendingConfirmations)
	}
}
