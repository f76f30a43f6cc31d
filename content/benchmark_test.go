package content_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/core/types"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/history/source/synthetic"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testfixture"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// BenchmarkBlockPayload encodes and verifies each mainnet block, and sets of synthetic blocks.
func BenchmarkBlockPayload(b *testing.B) {
	for _, block := range testfixture.LoadMainnetBlocks(b) {
		benchmarkBlocks(b, fmt.Sprint(getBlockNumber(b, block)), block)
	}
	const syntheticCount = 8
	for _, config := range []synthetic.Config{{BlockSize: 75_000}, {BlockSize: 200_000}, {BlockSize: 1_100_000}} {
		config.Seed, config.BlockCount, config.StartTime = 1, syntheticCount+1, time.Now()
		source, err := synthetic.Open(config)
		requireNoError(b, err)
		blocks := make([]ledger.Block, syntheticCount)
		for index := range blocks {
			blocks[index], err = source.ReadBlock(b.Context(), uint64(index+1))
			requireNoError(b, err)
		}
		source.Close()
		benchmarkBlocks(b, fmt.Sprintf("%dx%dB", syntheticCount, config.BlockSize), blocks...)
	}
}

func benchmarkBlocks(b *testing.B, name string, blocks ...ledger.Block) {
	var headers []*types.Header
	var payloads [][]byte
	payloadSize := 0
	for _, block := range blocks {
		header, err := ledger.DecodeHeader(block.Header)
		requireNoError(b, err)
		payload := content.EncodeBlockPayload(block)
		headers, payloads, payloadSize = append(headers, header), append(payloads, payload), payloadSize+len(payload)
	}
	b.Run("encode/"+name, func(b *testing.B) {
		for b.Loop() {
			for _, block := range blocks {
				content.EncodeBlockPayload(block)
			}
		}
		b.ReportMetric(float64(payloadSize), "payload-bytes")
	})
	b.Run("verify/"+name, func(b *testing.B) {
		for b.Loop() {
			for index, header := range headers {
				if _, err := content.VerifyBlockPayload(header, content.KindBlock, payloads[index]); err != nil {
					b.Fatal(err)
				}
			}
		}
	})
}

// BenchmarkCanRelaySegment measures what a slot's node or a gateway adds to the verification of a 1.1 MB block.
func BenchmarkCanRelaySegment(b *testing.B) {
	source, err := synthetic.Open(synthetic.Config{BlockSize: 1_100_000, Seed: 1, BlockCount: 2, StartTime: time.Now()})
	requireNoError(b, err)
	defer source.Close()
	block, err := source.ReadBlock(b.Context(), 1)
	requireNoError(b, err)
	payload := content.EncodeBlockPayload(block)
	manifest, err := content.ParseManifest(content.KindBlock, payload)
	requireNoError(b, err)
	b.ReportAllocs()
	for b.Loop() {
		for index, segment := range manifest.Segments {
			if !manifest.CanRelaySegment(index, payload[segment.Offset:][:segment.Size]) {
				b.Fatalf("segment %d of the encoder's own payload cannot be relayed", index)
			}
		}
	}
}
