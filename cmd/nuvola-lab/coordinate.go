package main

import (
	"os"

	"github.com/spf13/cobra"

	"github.com/nuvola-mesh/nuvola/internal/base/httpio"
	"github.com/nuvola-mesh/nuvola/internal/cli"
	"github.com/nuvola-mesh/nuvola/internal/lab/multihost/coordinator"
)

func newCoordinateCommand() *cobra.Command {
	command := &cobra.Command{Use: "coordinate", Short: "Serve the hosts' barriers, and collect their results", Args: cobra.NoArgs}
	var config coordinator.Config
	command.Flags().IntVar(&config.HostCount, "hosts", 1, "wait for `N` hosts")
	address := command.Flags().String("listen", "", "`HOST:PORT` on a private network")
	directory := command.Flags().String("results", "", "existing `DIRECTORY` for the results")
	cli.RequireFlags(command, "listen", "results")
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		if config.HostCount < 1 {
			return cli.NewUsageError("--hosts is %d, expected at least 1", config.HostCount)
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
