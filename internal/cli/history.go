package cli

import (
	"encoding/json"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/index"
	"github.com/nuvola-mesh/nuvola/internal/cli/units"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// historyLine is one line of "history --json".
type historyLine struct {
	BlockNumber      uint64      `json:"block_number"`
	TransactionIndex uint64      `json:"transaction_index"`
	TransactionHash  ledger.Hash `json:"transaction_hash"`
}

func newHistoryCommand(hooks *Hooks) *cobra.Command {
	command := &cobra.Command{
		Use:   "history ADDRESS",
		Short: "List the transactions that touch an address, with a proof that none is missing",
		Long: `Print the block number, the index and the hash of each transaction that has ADDRESS as
its sender, recipient or created contract, or as the emitter or a topic of a log.
Transfers inside a contract call that emit no log, and withdrawals, are not listed.

The exit code is 0 only if the list is provably complete. Otherwise nothing is printed, and
the exit code is 3 if the range ends above the latest block, 4 if the network's index does
not cover it or is unavailable, and 1 if it has over 100,000 transactions.`,
		Example: `  nuvola history 0xd8dA6BF26964aF9D7eEd9e03E53415D37aA96045 --range 1800-
  nuvola history 0xd8dA6BF26964aF9D7eEd9e03E53415D37aA96045 --range 1800-1900 --json`,
		Args: cobra.ExactArgs(1),
	}
	reading := addReadingFlags(command)
	blocks := units.BlockRange{Last: units.NoLastBlock}
	command.Flags().Var(&blocks, "range", "inclusive range of blocks; A- ends at the latest block")
	isJSON := command.Flags().Bool("json", false, "print one JSON object for each transaction")

	command.RunE = func(command *cobra.Command, arguments []string) error {
		address, err := index.ParseAddress(arguments[0])
		if err != nil {
			return NewUsageError("%v", err)
		}
		session, err := reading.openSession(command, hooks)
		if err != nil {
			return err
		}
		defer session.close()
		last := content.Latest()
		if blocks.Last != units.NoLastBlock {
			last = content.ByNumber(blocks.Last)
		}
		history, err := session.client.FetchHistory(session.ctx, address, blocks.First, last)
		if err != nil {
			return err
		}
		command.PrintErrf("the list is complete for blocks %d-%d\n", blocks.First, history.Last.Number)
		warnIfNotFinal(command, history.Last)
		return printHistory(command, history, *isJSON)
	}
	return command
}

func printHistory(command *cobra.Command, history *client.History, isJSON bool) (err error) {
	output := command.OutOrStdout()
	for _, block := range history.Blocks {
		for _, listed := range block.Transactions {
			if isJSON {
				err = json.NewEncoder(output).Encode(historyLine{block.Number, listed.Index, listed.Transaction.Hash()})
			} else {
				_, err = fmt.Fprintln(output, block.Number, listed.Index, listed.Transaction.Hash())
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}
