package scenario

import (
	"errors"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/spf13/pflag"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/internal/lab/kernelnet"
	"github.com/nuvola-mesh/nuvola/internal/lab/link"
	"github.com/nuvola-mesh/nuvola/internal/testutil/netsim"
	"github.com/nuvola-mesh/nuvola/network"
)

// This file holds what the scenarios that compare the mesh with the kernel's TCP share.

// testbedLoadDuration of load ends a run, as evidence for the promises.
const testbedLoadDuration = 3 * time.Second

// setTestbedDefaults selects a small mesh of large blocks. The nodes have no rate
// limit and their path has no loss, so each measured link is its only bottleneck.
func setTestbedDefaults(o *Options) {
	o.Source.BlockInterval, o.WarmUp, o.Rate = 0, 0, 2
	o.Link = netsim.Config{RTT: netsim.Reference.RTT, Jitter: netsim.Reference.Jitter}
}

// linkList is a repeatable flag.
type linkList []netsim.Config

func (l *linkList) Set(text string) error {
	config, err := netsim.Parse(text)
	if err == nil && config.Downlink == 0 {
		return errors.New("the link needs a downlink")
	}
	*l = append(*l, config)
	return err
}

func (*linkList) String() string { return "" }

func (*linkList) Type() string { return "link" }

func (l *linkList) addFlag(flags *pflag.FlagSet) {
	flags.Var(l, "client-link", "measure this link, such as weak,queue=1s, instead of the default grid; repeatable")
}

// gridQueues are the queues of the field profile.
var gridQueues = []time.Duration{50 * time.Millisecond, time.Second}

// orGrid returns l, or if it is empty every combination of a symmetric rate, a queue and a loss.
func (l linkList) orGrid(path netsim.Config, ratesMbit []int64, lossPercents ...float64) []netsim.Config {
	if len(l) > 0 {
		return l
	}
	for _, rate := range ratesMbit {
		for _, path.Queue = range gridQueues {
			for _, path.AccessLossPercent = range lossPercents {
				path.Uplink, path.Downlink = rate*netsim.Mbit, rate*netsim.Mbit
				l = append(l, path)
			}
		}
	}
	return l
}

// formatClientLink omits the path that all links of the run have.
func (h *Harness) formatClientLink(config netsim.Config) string {
	return strings.TrimPrefix(config.String(), h.Options.Link.GetPath().String()+",")
}

func newAttachment(config netsim.Config) kernelnet.Attachment {
	return kernelnet.Attachment{Link: link.New(config, rand.Uint64())}
}

// newMeshClient returns a client of the mesh behind attachment.
func (h *Harness) newMeshClient(attachment kernelnet.Attachment) (*client.Client, error) {
	config, err := network.Load(h.networkFile)
	if err != nil {
		return nil, err
	}
	return client.New(config, client.Options{WrapSocket: attachment.Link.WrapSocket})
}
