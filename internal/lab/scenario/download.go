package scenario

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/spf13/pflag"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/cli/units"
	"github.com/nuvola-mesh/nuvola/internal/lab/history"
	"github.com/nuvola-mesh/nuvola/internal/lab/link"
	"github.com/nuvola-mesh/nuvola/internal/lab/oracle"
	"github.com/nuvola-mesh/nuvola/internal/lab/workload"
	"github.com/nuvola-mesh/nuvola/internal/testutil/netsim"
)

const (
	// maxParallelRate bounds the sum of the downlinks in use, so that no download waits for a processor.
	maxParallelRate = 1500 * netsim.Mbit
	// startInterval spreads the handshakes and first bursts of the downloads.
	startInterval = 10 * time.Millisecond
	// A download fails after baseTimeout plus timeoutFactor times its time at the line rate.
	baseTimeout, timeoutFactor = 10 * time.Second, 3
	// previousPieceSize is that of the fetch that makes a client a returning one.
	previousPieceSize = 100_000
	// A size below minComparedSize is only reported, because a lookup's round trips dominate it.
	minComparedSize = 200_000
)

type downloadFlags struct {
	links             linkList
	sizes             []string
	repeatCount       uint
	congestionControl string
}

func newDownloadScenario() Scenario {
	var f downloadFlags
	return Scenario{
		Name:    "download",
		Summary: "One fetch against a TCP or HTTPS download of the same bytes, on each of many links",
		SetDefaults: func(o *Options) {
			setTestbedDefaults(o)
			o.NodeCount, o.Source.BlockCount, o.Source.BlockSize, o.Duration = 64, 64, 1_500_000, testbedLoadDuration
		},
		AddFlags: func(flags *pflag.FlagSet) {
			f.links.addFlag(flags)
			flags.StringSliceVar(&f.sizes, "sizes", []string{"50kB", "200kB", "1MB", "4MB"}, "fetch the pieces whose compressed `SIZES` are nearest to these")
			flags.UintVar(&f.repeatCount, "repeats", 5, "take the median of `N` downloads")
			flags.StringVar(&f.congestionControl, "tcp", "bbr", "congestion control `ALGORITHM` of TCP")
		},
		Script: func(h *Harness) {
			h.WaitUntilPublished()
			h.RunStep("compare downloads", (&downloadComparison{Harness: h, downloadFlags: f}).run)
			h.StartLoad()
		},
	}
}

// testPiece is a body or receipt list of the ledger.
type testPiece struct {
	kind          content.Kind
	number        uint64
	digest        string
	verifiedBytes uint64
	// compressed is what a web server would send.
	compressed []byte
}

// downloadSample describes one download. A failed one takes an infinite time.
type downloadSample struct {
	elapsedMs, inboundBytes float64
}

// The ways to download a piece.
const (
	methodNewClient = iota
	methodTCP
	methodReturningClient
	methodHTTPS
	methodCount
)

// downloadCell is one piece on one link.
type downloadCell struct {
	link          netsim.Config
	requestedSize int64
	pieceIndex    int
	server        webServer
	samples       [methodCount][]downloadSample
}

type downloadComparison struct {
	*Harness
	downloadFlags
	// pieces is ordered by compressed size.
	pieces []testPiece
}

func (c *downloadComparison) run(ctx context.Context) error {
	cells, err := c.listCells(ctx)
	if err != nil {
		return err
	}
	for _, cell := range cells {
		defer cell.server.close()
		if err := cell.server.start(c.pieces[cell.pieceIndex].compressed, c.Options.Link.GetPath(), cell.link, c.congestionControl); err != nil {
			return err
		}
	}
	c.Logf("measuring %d cells", len(cells))
	if err := c.measureCells(ctx, cells); err != nil {
		return err
	}
	c.reportCells(cells)
	return nil
}

func (c *downloadComparison) loadPieces(ctx context.Context) error {
	encoder, _ := zstd.NewWriter(nil) // It fails only on invalid options.
	for number := range c.BlockCount {
		for _, kind := range []content.Kind{content.KindBody, content.KindReceipts} {
			piece, err := c.oracle.ReadPiece(ctx, kind, number, time.Now())
			if err != nil {
				return err
			}
			compressed := encoder.EncodeAll(slices.Concat(piece.Header, piece.Body, piece.Receipts), nil)
			c.pieces = append(c.pieces, testPiece{kind, number, oracle.ComputeDigest(piece), oracle.CountBytes(piece.Block), compressed})
		}
	}
	slices.SortFunc(c.pieces, func(a, b testPiece) int { return cmp.Compare(len(a.compressed), len(b.compressed)) })
	return nil
}

// findPiece returns the index of the piece whose compressed size has the smallest ratio to size.
func (c *downloadComparison) findPiece(size int64) (nearest int) {
	computeDistance := func(index int) float64 {
		return math.Abs(math.Log(float64(len(c.pieces[index].compressed)) / float64(size)))
	}
	for index := range c.pieces {
		if computeDistance(index) < computeDistance(nearest) {
			nearest = index
		}
	}
	return nearest
}

func (c *downloadComparison) listCells(ctx context.Context) (cells []*downloadCell, err error) {
	if c.repeatCount == 0 {
		return nil, errors.New("--repeats is 0, expected at least 1")
	}
	if err := c.loadPieces(ctx); err != nil {
		return nil, err
	}
	for _, config := range c.links.orGrid(c.Options.Link.GetPath(), []int64{1, 5, 20, 50}, 0, 1, 3) {
		for _, text := range c.sizes {
			size, err := units.ParseSize(text)
			if err != nil {
				return nil, fmt.Errorf("--sizes: %w", err)
			}
			cells = append(cells, &downloadCell{link: config, requestedSize: size, pieceIndex: c.findPiece(size)})
		}
	}
	return cells, nil
}

func (c *downloadComparison) computeLineTime(cell *downloadCell) time.Duration {
	return cell.link.ComputeDownloadTime(int64(len(c.pieces[cell.pieceIndex].compressed)))
}

// measureCells gives each download its own link, and runs many at once.
func (c *downloadComparison) measureCells(ctx context.Context, cells []*downloadCell) error {
	group, ctx := errgroup.WithContext(ctx)
	rates := semaphore.NewWeighted(maxParallelRate)
	for _, cell := range cells {
		for method := range methodCount {
			cell.samples[method] = make([]downloadSample, c.repeatCount)
		}
		for index := range methodCount * int(c.repeatCount) {
			method, weight := index%methodCount, min(cell.link.Downlink, maxParallelRate)
			if !timing.Sleep(ctx, startInterval) || rates.Acquire(ctx, weight) != nil {
				return group.Wait()
			}
			group.Go(func() (err error) {
				defer rates.Release(weight)
				cell.samples[method][index/methodCount], err = c.measureDownload(ctx, cell, method)
				return err
			})
		}
	}
	return group.Wait()
}

func (c *downloadComparison) measureDownload(ctx context.Context, cell *downloadCell, method int) (downloadSample, error) {
	attachment, timeout := newAttachment(cell.link), baseTimeout+timeoutFactor*c.computeLineTime(cell)
	switch method {
	case methodTCP:
		return cell.server.downloadURL(ctx, attachment, cell.server.plainURL, timeout), nil
	case methodHTTPS:
		return cell.server.downloadURL(ctx, attachment, cell.server.https.URL.String(), timeout), nil
	}
	wallet, err := c.newMeshClient(attachment)
	if err != nil {
		return downloadSample{}, err
	}
	defer wallet.Close()
	if method == methodReturningClient {
		previous := c.findPiece(previousPieceSize)
		if previous == cell.pieceIndex {
			previous = (previous + 1) % len(c.pieces)
		}
		if _, err := fetchTestPiece(ctx, wallet, attachment.Link, c.pieces[previous], baseTimeout); err != nil {
			return downloadSample{}, err
		}
	}
	return fetchTestPiece(ctx, wallet, attachment.Link, c.pieces[cell.pieceIndex], timeout)
}

// timeDownload returns the milliseconds that download takes, or infinity if it fails.
func timeDownload(ctx context.Context, timeout time.Duration, download func(context.Context) error) float64 {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	startedAt := time.Now()
	if download(ctx) != nil {
		return math.Inf(1)
	}
	return workload.ToMilliseconds(time.Since(startedAt))
}

// fetchTestPiece returns once late replies have been counted, by when the client
// has also closed its socket. Only a wrong answer is an error.
func fetchTestPiece(ctx context.Context, wallet *client.Client, clientLink *link.Link, expected testPiece, timeout time.Duration) (downloadSample, error) {
	var piece *content.Piece
	_, before := clientLink.GetCounters()
	elapsedMs := timeDownload(ctx, timeout, func(ctx context.Context) (err error) {
		piece, err = wallet.Fetch(ctx, expected.kind, content.ByNumber(expected.number))
		return err
	})
	if piece != nil && oracle.ComputeDigest(piece) != expected.digest {
		return downloadSample{}, fmt.Errorf("%v %d differs from the source's", expected.kind, expected.number)
	}
	timing.Sleep(ctx, link.LingerTime)
	_, after := clientLink.GetCounters()
	return downloadSample{elapsedMs, float64(after.OfferedBytes - before.OfferedBytes)}, nil
}

func (c *downloadComparison) reportCells(cells []*downloadCell) {
	table := Table{{"link", "kB", "line ms", "new ms", "max", "TCP ms", "ratio", "returning ms", "HTTPS ms", "ratio", "inbound/byte"}}
	var slowerCount, worstRatio, worstInboundRatio, failureCount float64
	for _, cell := range cells {
		var latencies [methodCount]history.Quantiles
		var inboundBytes float64
		for method, samples := range cell.samples {
			var values []float64
			for _, sample := range samples {
				values, inboundBytes = append(values, sample.elapsedMs), inboundBytes+sample.inboundBytes
				if math.IsInf(sample.elapsedMs, 1) && (method == methodNewClient || method == methodReturningClient) {
					failureCount++
				}
			}
			latencies[method] = history.ComputeQuantiles(values)
		}
		piece := c.pieces[cell.pieceIndex]
		ratio := float64(latencies[methodNewClient].P50 / latencies[methodTCP].P50)
		inboundRatio := inboundBytes / float64(2*uint64(c.repeatCount)*piece.verifiedBytes)
		table.AddRow("%s\t%d\t%d\t%.0f\t%.0f\t%.0f\t%.2f\t%.0f\t%.0f\t%.2f\t%.2f", c.formatClientLink(cell.link), len(piece.compressed)/1000,
			c.computeLineTime(cell).Milliseconds(), latencies[methodNewClient].P50, latencies[methodNewClient].Max, latencies[methodTCP].P50, ratio,
			latencies[methodReturningClient].P50, latencies[methodHTTPS].P50, latencies[methodReturningClient].P50/latencies[methodHTTPS].P50, inboundRatio)
		if piece.verifiedBytes > history.InboundPieceSize {
			worstInboundRatio = max(worstInboundRatio, inboundRatio)
		}
		if cell.requestedSize >= minComparedSize {
			if worstRatio = max(worstRatio, ratio); ratio > 1 {
				slowerCount++
			}
		}
	}
	c.ReportTable(table)
	c.Report("cells from 200 kB in which a new client is slower than TCP", slowerCount)
	c.Require("median time of a new client over that of TCP, worst cell from 200 kB", worstRatio, AtMost(1))
	c.Require("inbound bytes per verified byte, worst cell over 50 kB", worstInboundRatio, AtMost(maxInboundRatio))
	c.Require("failed fetches", failureCount, AtMost(0))
}
