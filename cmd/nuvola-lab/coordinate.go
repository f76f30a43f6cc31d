package main

import (
	"os"

	"github.com/spf13/cobra"

	"github.com/nuvola-mesh/nuvola/internal/base/httpio"
	"github.com/nuvola-mesh/nuvola/internal/cli"
	"github.com/nuvola-mesh/nuvola/internal/cli/units"
	"github.com/nuvola-mesh/nuvola/internal/lab/multihost/coordinator"
)

func newCoordinateCommand() *cobra.Command {
	command := &cobra.Command{Use: "coordinate RANGE...", Short: "Serve the hosts' barriers and block ranges, and collect their results", Args: cobra.MinimumNArgs(1)}
	var config coordinator.Config
	command.Flags().IntVar(&config.HostCount, "hosts", 1, "wait for `N` hosts")
	command.Flags().IntVar(&config.BridgeCount, "bridges", 1, "divide the ranges among `N` bridges")
	address := command.Flags().String("listen", "", "`HOST:PORT` on a private network")
	directory := command.Flags().String("results", "", "existing `DIRECTORY` for the results")
	cli.RequireFlags(command, "listen", "results")
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		if config.BridgeCount < 1 || config.BridgeCount > config.HostCount {
			return cli.NewUsageError("--bridges is %d, expected 1 to the %d of --hosts", config.BridgeCount, config.HostCount)
		}
		config.Ranges = make([]units.BlockRange, len(arguments))
		for index, argument := range arguments {
			if err := config.Ranges[index].Set(argument); err != nil {
				return err
			}
		}
		if config.Results, err = os.OpenRoot(*directory); err != nil {
			return err
		}
		defer config.Results.Close()
		server, err := httpio.StartServer(*address, coordinator.NewHandler(config))
		if err != nil {
			return err
		}
		<-command.Context().Done()
		return server.Close()
	}
	return command
}
