package cli

import (
	"fmt"
	"net/url"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/nuvola-mesh/nuvola/internal/cli/devnet"
	"github.com/nuvola-mesh/nuvola/internal/cli/units"
	"github.com/nuvola-mesh/nuvola/internal/node"
	"github.com/nuvola-mesh/nuvola/internal/p2p/reachability"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport/uplink"
)

func newStatusCommand() *cobra.Command {
	address := fmt.Sprintf("127.0.0.1:%d", defaultNodePort)
	command := &cobra.Command{
		Use:   "status [HOST:PORT|METRICS_URL]",
		Short: "Show a running node's reachability, disk use, radius, peers and traffic",
		Long: `Show a running node's reachability, disk use, radius, peers and traffic.

The argument is the node's metrics address, which it logs at start. The default,
` + address + `, is that of the first node on this machine.`,
		Example:           "  nuvola status\n  nuvola status 127.0.0.1:9001 --json",
		Args:              cobra.MaximumNArgs(1),
		ValidArgsFunction: cobra.NoFileCompletions,
	}
	isJSON := AddJSONFlag(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if len(arguments) > 0 {
			address = strings.TrimSpace(arguments[0])
		}
		statusURL, err := url.Parse("http://" + strings.TrimPrefix(strings.ToLower(address), "http://"))
		if err != nil || statusURL.Port() == "" {
			return NewUsageError("%q is not HOST:PORT or an http:// URL with a port", address)
		}
		statusURL.Path = "/status"
		var status node.Status
		if err := devnet.FetchStatus(command.Context(), statusURL.String(), &status); err != nil {
			return fmt.Errorf("no node answers at %s: %w", statusURL.Host, err)
		}
		if status.NodeID == "" {
			return fmt.Errorf("the process at %s is not a node", statusURL.Host)
		}
		if *isJSON {
			return PrintJSON(command, status)
		}
		return printTable(command, formatNodeRows(status))
	}
	return command
}

func formatReachability(status node.Status) string {
	switch status.Reachability {
	case reachability.Reachable:
		return "reachable"
	case reachability.Unreachable:
		return "UNREACHABLE, so it stores and serves nothing for the mesh: " + status.UnreachableCause.GetAdvice()
	default:
		return "not known yet"
	}
}

func formatNodeRows(status node.Status) [][]string {
	const percent, bytesPerMegabit = 100, 125_000
	state, writes := "joining", "ok"
	if fault := status.WriteFault; fault != nil {
		state = "NOT READY"
		writes = fmt.Sprintf("FAILING since %s, so it declines offers: %s (%s)", fault.Since.Format(time.RFC3339), fault.Advice, fault.Error)
	} else if status.Reachability == reachability.Unreachable {
		state = "NOT CONTRIBUTING"
	} else if status.Ready {
		state = "ready"
	} else if status.DuplicateAddress.IsValid() {
		state = fmt.Sprintf("NOT READY: the node at %v has the same key", status.DuplicateAddress)
	}
	radius, peers := fmt.Sprintf("%.3g%% of the ID space", percent*status.Radius), fmt.Sprintf("%d, in a mesh of about %d nodes", status.PeerCount, status.NetworkSize)
	if status.ProbationEnd != nil {
		radius += ": the mesh has room, so this new node only routes and caches until about " + status.ProbationEnd.Format(time.RFC3339)
	}
	if status.IsCutOff {
		peers += "; CUT OFF from most of the nodes that it knew"
	}
	return [][]string{
		{"Identity:", status.Identity},
		{"State:", fmt.Sprintf("%s, up for %s, knows %d blocks", state, time.Duration(status.UptimeSeconds)*time.Second, status.BlockCount)},
		{"Reachability:", formatReachability(status)},
		{"Disk:", fmt.Sprintf("%s of %s, %d records", units.FormatRoundedSize(status.UsedBytes), units.FormatRoundedSize(status.CapBytes), status.RecordCount)},
		{"Writes:", writes},
		{"Radius:", radius},
		{"Peers:", peers},
		{"Signer lease:", formatLeaseVersion(status.LeaseVersion)},
		{"Traffic:", fmt.Sprintf("%s sent, %s received, uplink of about %.1f Mbit/s, upload limit %s",
			units.FormatRoundedSize(int64(status.SentBytes)), units.FormatRoundedSize(int64(status.ReceivedBytes)),
			float64(status.UploadRate)/bytesPerMegabit, units.FormatRate(status.UploadLimit))},
		{"Monthly upload:", formatMonthlyUpload(status.MonthlyUpload)},
	}
}

func formatLeaseVersion(version uint32) string {
	if version == 0 {
		return "NONE, so it cannot tell wallets the current signers: get a network file with root keys"
	}
	return fmt.Sprintf("version %d", version)
}

var serviceTexts = map[uplink.Service]string{
	uplink.ServiceReduced:   "; ahead of the budget's pace, so it caches nothing and rations range downloads",
	uplink.ServiceRationed:  "; ahead of the budget's pace, so it rations all reads",
	uplink.ServiceWithdrawn: "; WITHDRAWN, so it holds nothing for the mesh until the budget catches up: raise --monthly-upload or lower --cap",
}

func formatMonthlyUpload(upload node.MonthlyUpload) string {
	text := fmt.Sprintf("about %s expected", units.FormatRoundedSize(upload.ExpectedBytes))
	if upload.LimitBytes == 0 {
		return text + ", no budget"
	}
	return fmt.Sprintf("%s, %s of %s used%s", text, units.FormatRoundedSize(upload.SentBytes), units.FormatRoundedSize(upload.LimitBytes), serviceTexts[upload.Service])
}
