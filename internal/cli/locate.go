package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/nuvola-mesh/nuvola/content"
)

func newLocateCommand(hooks *Hooks) *cobra.Command {
	command := &cobra.Command{
		Use:               "locate NUMBER|HASH",
		Short:             "List the nodes that prove that they hold a block, closest first",
		Example:           "  nuvola locate 100 --json",
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: cobra.NoFileCompletions,
	}
	networkFlag, isJSON := AddNetworkFlag(command), AddJSONFlag(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		reference, err := content.ParseReference(arguments[0])
		if err != nil {
			return usageError{err}
		}
		auditor, err := openAuditor(command, networkFlag, hooks, 0)
		if err != nil {
			return err
		}
		defer auditor.Close()
		location, err := auditor.Locate(command.Context(), reference)
		if err != nil {
			return err
		}
		if *isJSON {
			return PrintJSON(command, location)
		}
		rows := [][]string{
			{fmt.Sprintf("Block %d has content ID %s and %d holders.", location.Number, location.ContentID, len(location.Holders))},
			{"NODE ID", "ADDRESS"},
		}
		for _, holder := range location.Holders {
			row := []string{holder.NodeID.String(), holder.Address.String()}
			if holder.InCrowd {
				row = append(row, "in a crowd of chosen IDs")
			}
			rows = append(rows, row)
		}
		return printTable(command, rows)
	}
	return command
}
