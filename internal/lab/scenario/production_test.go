package scenario

import (
	"testing"
	"time"

	"github.com/spf13/pflag"

	"github.com/nuvola-mesh/nuvola/internal/lab/history"
	"github.com/nuvola-mesh/nuvola/internal/lab/oracle"
	"github.com/nuvola-mesh/nuvola/internal/lab/replay"
	"github.com/nuvola-mesh/nuvola/internal/lab/workload"
)

func TestProductionLedgerHasEachBandAtItsAge(t *testing.T) {
	var options Options
	options.AddFlags(pflag.NewFlagSet("", pflag.ContinueOnError), newProductionScenario())
	options.Source.BlockCount = 10
	options.Source.LiveBlockSize = 1000
	run := productionRun{setupTime: 50 * time.Second}
	now := time.Now().Truncate(time.Second)
	run.planLedger(&options, now)
	source, err := oracle.Open(t.Context(), options.Source)
	if err != nil {
		t.Fatal(err)
	}
	defer source.Close()

	dayEnd := run.day.FirstOlder + run.day.OlderCount
	if extent, _ := source.ReadExtentAt(t.Context(), now); run.day.OlderCount != 66 || extent.BlockCount < dayEnd-1 {
		t.Errorf("the ledger starts with %d blocks, and the day-old ones are %+v", extent.BlockCount, run.day)
	}
	loadTime := now.Add(run.setupTime + defaultFastBlockCount*defaultFastInterval)
	extent, _ := source.ReadExtentAt(t.Context(), loadTime)
	firstNewest := extent.BlockCount - run.day.NewestCount
	if publishTime := source.GetPublishTime(firstNewest); !publishTime.After(now.Add(run.setupTime)) {
		t.Errorf("the oldest of the newest blocks appears %s after the start", publishTime.Sub(now))
	}
	getAge := func(number uint64) time.Duration { return source.ComputeAge(number, extent.BlockCount, loadTime) }
	if age := getAge(firstNewest); age != 255*workload.DefaultBlockInterval {
		t.Errorf("the oldest of the newest blocks has the age %s", age)
	}
	if getAge(run.day.FirstOlder) >= workload.RecentAge || getAge(9) < 8192*workload.DefaultBlockInterval {
		t.Errorf("the first day-old block has the age %s, and the last old one %s", getAge(run.day.FirstOlder), getAge(9))
	}
}

func TestCostsCoverOnlyTheirPeriodAndIncludeProxies(t *testing.T) {
	newSample := func(offset time.Duration, total float64) resourceSample {
		values := map[string]float64{
			MetricSentBytes:  1000 * total,
			MetricCPUSeconds: total / 100,
			metricRequestsPrefix + "hedge/received/Get": 2 * total,
		}
		return resourceSample{offset: offset, counters: Counters{1: {Values: values, Elapsed: offset}}}
	}
	newEntry := func(atMs float64, by workload.Keyword, clientType string, requestCount uint64) history.Entry {
		return history.Entry{
			Request:          workload.Request{AtMs: atMs, By: by},
			Profile:          history.Profile{ClientType: clientType},
			SentRequestCount: requestCount,
			VerifiedBytes:    1000,
		}
	}
	entries := []history.Entry{
		newEntry(999, workload.ByHash, history.TypeNative, 50),
		newEntry(1000, workload.ByHash, history.TypeNative, 8),
		newEntry(1200, workload.ByHash, history.TypeBrowser, 0),
		newEntry(1500, workload.ByLatest, history.TypeNative, 70),
		newEntry(2000, workload.ByHash, history.TypeNative, 90),
	}
	usage := []replay.Usage{{}, {CPUMs: 100, ProxySentBytes: 500}, {CPUMs: 160, ProxySentBytes: 2000}, {CPUMs: 900}}
	costs := computeCosts(newSample(time.Second, 1), newSample(2*time.Second, 4), entries, []replay.Report{{Usage: usage}})
	const expected = "cpu_ms_per_fetch=30.000 requests_per_fetch=8.00 upload_per_verified_byte=1.500"
	if actual := costs.formatFields(); actual != expected {
		t.Errorf("the costs are %q, expected %q", actual, expected)
	}
	if len(costs.requests) != 1 || costs.requests[0] != (requestCount{name: "Get/hedge", received: 3}) {
		t.Errorf("the requests are %+v", costs.requests)
	}
}
