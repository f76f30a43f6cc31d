package synthetic

import (
	"testing"
	"time"
)

// BenchmarkRead reads parts of 1,000 different live blocks of 200 kB.
func BenchmarkRead(b *testing.B) {
	const blockCount = 1000
	s := openSource(b, Config{BlockInterval: time.Hour})
	readFinalBlock(b, s, blockCount)
	for _, test := range []struct {
		name  string
		parts Parts
	}{{"header", PartHeader}, {"body", PartBody}, {"receipts", PartReceipts}, {"block", AllParts}} {
		b.Run(test.name, func(b *testing.B) {
			b.ReportAllocs()
			for number := uint64(0); b.Loop(); number++ {
				if _, err := s.ReadFinalBlock(b.Context(), number%blockCount, test.parts); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

// BenchmarkLink builds the hash cache of b.N blocks of 75 kB, then reopens it.
// Choose the block count with, for example, -benchtime 2000000x.
func BenchmarkLink(b *testing.B) {
	config := newCacheConfig(b, uint64(b.N))
	config.BlockSize = DefaultBlockSize
	b.SetBytes(DefaultBlockSize)
	openSource(b, config)
	b.StopTimer()
	start := time.Now()
	openSource(b, config)
	b.ReportMetric(float64(time.Since(start).Milliseconds()), "reopen-ms")
}
