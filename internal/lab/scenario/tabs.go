package scenario

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/spf13/pflag"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/cli/devnet"
	"github.com/nuvola-mesh/nuvola/internal/lab/history"
	"github.com/nuvola-mesh/nuvola/network"
)

const (
	// defaultTabCount is one entry node's share of 100,000 tabs.
	defaultTabCount = 100_000 / entryCount
	// tabsPerAddress keeps the kernel's search for a free port short.
	tabsPerAddress = 1000
	// sideFetchInterval spaces the fetches that show what the tabs cost other clients.
	sideFetchInterval = 50 * time.Millisecond
)

// pageLoadPaths are the requests that a new page of the SDK spreads over all entry nodes.
var pageLoadPaths = slices.Concat(slices.Repeat([]string{"/v1/ping", "/v1/checkpoint"}, 6), slices.Repeat([]string{"/v1/peers"}, 3))

func newTabsScenario() Scenario {
	var tabCount int
	return Scenario{
		Name:        "tabs",
		Summary:     "Tabs without WebTransport follow the head through one entry node with 100 Mbit/s and no cache in front",
		SetDefaults: func(o *Options) { o.NodeCount, o.Source.BlockCount, o.WarmUp = 20, 100, 30*time.Second },
		AddFlags: func(flags *pflag.FlagSet) {
			flags.IntVar(&tabCount, "tabs", defaultTabCount, "open `N` tabs during the warm-up; each takes a file descriptor")
		},
		ConfigureDevnet: func(options *devnet.Options) {
			configureStableNodes(options)
			getArguments := options.ExtraArguments
			// The emulated link does not cover TCP, so the node's own limit stands in for it.
			options.ExtraArguments = func(role string, index int) []string {
				if role == devnet.RoleNode && index == 0 {
					return append(getArguments(role, index), "--upload-limit", "100Mbit")
				}
				return getArguments(role, index)
			}
		},
		Script: func(h *Harness) { h.runTabs(tabCount) },
	}
}

// tabCrowd is the tabs of one entry node. It counts failures at all times, and the rest from measuredFrom on.
type tabCrowd struct {
	entryURL     string
	anchor       content.Anchor
	measuredFrom time.Time

	mutex sync.Mutex
	// heads has the verified replies by their bytes, so that the load generator checks each once.
	heads                     map[string]*content.Evidence
	delaysMs, sideLatenciesMs []float64
	skippedCount              uint64
	failures                  []error
}

func (h *Harness) runTabs(tabCount int) {
	h.WaitUntilPublished()
	config, err := network.Load(h.networkFile)
	if err != nil {
		h.cancel(err)
		return
	}
	h.StartLoad()
	crowd := &tabCrowd{
		entryURL: config.EntryURLs[0], anchor: content.TrustSigners(config.Policy()),
		measuredFrom: time.Now().Add(h.Options.WarmUp), heads: map[string]*content.Evidence{},
	}
	ctx, cancel := context.WithCancel(h.ctx)
	var tabs sync.WaitGroup
	for index := range tabCount {
		tabs.Go(func() {
			timing.Sleep(ctx, h.Options.WarmUp*time.Duration(index)/time.Duration(tabCount))
			crowd.runTab(ctx, index)
		})
	}
	h.Sleep(h.Options.WarmUp)
	tabs.Go(func() { timing.Repeat(ctx, sideFetchInterval, func() { tabs.Go(func() { crowd.runSideFetch(ctx) }) }) })
	entry := h.ListLive(devnet.RoleNode)[:1]
	before := h.updateCounters(entry)
	h.Sleep(h.Options.Duration)
	after := h.updateCounters(entry)
	cancel()
	tabs.Wait()
	if len(crowd.failures) > 0 {
		h.Logf("first failure: %v", crowd.failures[0])
	}
	delays := history.ComputeQuantiles(crowd.delaysMs)
	h.Require("failed requests", float64(len(crowd.failures)), AtMost(0))
	h.Require("heads that a tab skipped", float64(crowd.skippedCount), AtMost(0))
	h.Require("heads per tab", float64(len(crowd.delaysMs))/float64(tabCount), AtLeast(h.Options.Duration.Seconds()/h.Options.Source.BlockInterval.Seconds()-1))
	h.Report("ms from a checkpoint's signing until a tab has its head, p50", float64(delays.P50))
	h.Require("ms from a checkpoint's signing until a tab has its head, p99", float64(delays.P99), Below(float64(h.Options.Source.BlockInterval.Milliseconds())))
	h.Require("ms for a body from the same node, p99", float64(history.ComputeQuantiles(crowd.sideLatenciesMs).P99), AtMost(1000))
	h.Report("CPU of the entry node, % of a core", computeSum(after.Subtract(before).ListRates(MetricCPUSeconds, 100)))
	h.Report("resident memory of the entry node, MB", slices.Max(after.ListValues(MetricResidentBytes, func(value float64, _ Reading) float64 { return value / 1e6 })))
}

// fetchBody returns nil after a failure, which it counts unless ctx has ended.
func (c *tabCrowd) fetchBody(ctx context.Context, client *http.Client, path string) (body []byte) {
	request, _ := http.NewRequestWithContext(ctx, http.MethodGet, c.entryURL+path, nil) // The network file has a valid URL.
	response, err := client.Do(request)
	if err == nil {
		defer response.Body.Close()
		if body, err = io.ReadAll(response.Body); response.StatusCode != http.StatusOK {
			err = fmt.Errorf("%s has status %d", path, response.StatusCode)
		}
	}
	if err == nil {
		return body
	}
	if ctx.Err() == nil {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.failures = append(c.failures, err)
	}
	return nil
}

func (c *tabCrowd) runTab(ctx context.Context, index int) {
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 1, byte(1+index/tabsPerAddress))}}
	client := &http.Client{Transport: &http.Transport{DialContext: dialer.DialContext}}
	defer client.CloseIdleConnections()
	for _, path := range pageLoadPaths {
		c.fetchBody(ctx, client, path)
	}
	for head := c.recordHead(nil, c.fetchBody(ctx, client, "/v1/head/0")); head != nil; {
		head = c.recordHead(head, c.fetchBody(ctx, client, fmt.Sprint("/v1/head/", head.Checkpoint.Time)))
	}
}

// recordHead returns the evidence of encoded, or nil if that is missing or invalid.
func (c *tabCrowd) recordHead(previous *content.Evidence, encoded []byte) *content.Evidence {
	receivedAt := time.Now()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	head := c.heads[string(encoded)]
	if head == nil && encoded != nil {
		reply, err := content.DecodeReply(encoded)
		if err == nil {
			head, err = content.VerifyEnvelope(c.anchor, content.Key{Kind: content.KindHeader, Reference: content.ByNumber(reply.Envelope.Number)}, &reply.Envelope)
		}
		if c.heads[string(encoded)] = head; err != nil {
			c.failures = append(c.failures, err)
		}
	}
	if head != nil && previous != nil && head.Number > previous.Number && receivedAt.After(c.measuredFrom) {
		c.delaysMs = append(c.delaysMs, float64(receivedAt.UnixMilli()-head.Checkpoint.Time))
		c.skippedCount += head.Number - previous.Number - 1
	}
	return head
}

func (c *tabCrowd) runSideFetch(ctx context.Context) {
	if startedAt := time.Now(); c.fetchBody(ctx, http.DefaultClient, "/v1/body/1") != nil {
		latency := time.Since(startedAt)
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.sideLatenciesMs = append(c.sideLatenciesMs, float64(latency.Milliseconds()))
	}
}
