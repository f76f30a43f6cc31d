package main

import (
	"encoding/json"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/nuvola-mesh/nuvola/internal/cli"
	"github.com/nuvola-mesh/nuvola/internal/lab/history"
	"github.com/nuvola-mesh/nuvola/internal/lab/jsonlines"
	"github.com/nuvola-mesh/nuvola/internal/lab/multihost"
	"github.com/nuvola-mesh/nuvola/internal/lab/recovery"
)

func addPlanFlags(command *cobra.Command) *recovery.Plan {
	plan := new(recovery.Plan)
	plan.AddFlags(command.Flags())
	cli.RequireFlags(command, "trigger")
	return plan
}

func newInjectCommand() *cobra.Command {
	command := &cobra.Command{Use: "inject", Short: "Apply recovery triggers to a fleet, and print the timeline of its nodes", Args: cobra.NoArgs}
	directory, plan := addFleetFlag(command), addPlanFlags(command)
	startAt := command.Flags().Time("start-at", time.Time{}, []string{time.RFC3339Nano}, "RFC 3339 `TIME` of trace time 0")
	nodeCoreCount := command.Flags().Int("node-cores", 0, "run the nodes on the first `N` cores; 0 on a host without nodes")
	cli.RequireFlags(command, "start-at", "node-cores")
	command.RunE = func(command *cobra.Command, _ []string) error {
		cores, err := recovery.DivideCores(*nodeCoreCount)
		if err != nil {
			return cli.NewUsageError("%w", err)
		}
		timeline, err := recovery.Inject(command.Context(), *plan, *directory, cores, *startAt)
		if err != nil {
			return err
		}
		return json.NewEncoder(command.OutOrStdout()).Encode(timeline)
	}
	return command
}

func newTimelineCommand() *cobra.Command {
	command := &cobra.Command{Use: "timeline HISTORY", Short: "Print a history as the timeline of its clients", Args: cobra.ExactArgs(1)}
	command.RunE = func(command *cobra.Command, arguments []string) error {
		timeline := recovery.NewTimeline()
		if err := jsonlines.ReadFile(arguments[0], func(entry history.Entry) error { timeline.AddEntry(entry); return nil }); err != nil {
			return err
		}
		return json.NewEncoder(command.OutOrStdout()).Encode(timeline)
	}
	return command
}

func newJudgeCommand() *cobra.Command {
	command := &cobra.Command{Use: "judge TIMELINE...", Short: "Judge recovery triggers by the timelines of all hosts", Args: cobra.MinimumNArgs(1)}
	plan, isJSON := addPlanFlags(command), cli.AddJSONFlag(command)
	command.RunE = func(command *cobra.Command, paths []string) error {
		sum := recovery.NewTimeline()
		for _, path := range paths {
			if err := multihost.VisitJSON(path, func(timeline recovery.Timeline) error { sum.AddTimeline(timeline); return nil }); err != nil {
				return err
			}
		}
		report := recovery.Judge(*plan, sum)
		if err := printResult(command, *isJSON, report, report.FormatReport()); err != nil || len(report.Misses) == 0 {
			return err
		}
		return fmt.Errorf("missed: %s", strings.Join(report.Misses, "; "))
	}
	return command
}
