package cache_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/node/cache"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/record"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
)

var payloadKinds = []content.Kind{content.KindBody, content.KindReceipts, content.KindBlock}

// memoryDisk is a cache.DiskSource whose ranges come from file, and whose whole payload is whole.
type memoryDisk struct {
	file, whole    []byte
	wholeReadCount int
}

func (d *memoryDisk) getSource() cache.DiskSource {
	return cache.DiskSource{
		AppendRange: func(output []byte, offset, size int) []byte {
			return append(output, d.file[min(offset, len(d.file)):min(offset+size, len(d.file))]...)
		},
		ReadWhole: func() []byte {
			d.wholeReadCount++
			return d.whole
		},
	}
}

func newDiskEntry(t testing.TB) (*record.Record, *memoryDisk, *cache.Entry) {
	block := record.FromBlock(0, testmesh.NewItemBlock(t, 0, testmesh.PlanTransfers(300, 1000)), nil)
	disk := &memoryDisk{file: bytes.Clone(block.Payload)}
	return block, disk, cache.NewDiskEntry(block, disk.getSource())
}

func TestDiskEntryEqualsEntryInMemory(t *testing.T) {
	block, disk, onDisk := newDiskEntry(t)
	inMemory := cache.NewEntry(block)
	random := rand.New(rand.NewPCG(1, 0))
	for _, kind := range payloadKinds {
		testmesh.RequireEqual(t, "layout", onDisk.BuildLayout(kind), inMemory.BuildLayout(kind))
		testmesh.RequireEqual(t, "payload", onDisk.GetPayload(kind), inMemory.GetPayload(kind))
		size := len(inMemory.GetPayload(kind))
		for range 500 {
			start := random.IntN(size+100) >> random.IntN(12)
			end := start + random.IntN(size)>>random.IntN(16)
			if !bytes.Equal(onDisk.GetPayloadRange(kind, start, end), inMemory.GetPayloadRange(kind, start, end)) {
				t.Fatalf("the bytes of %v at [%d, %d) differ", kind, start, end)
			}
		}
	}
	testmesh.RequireEqual(t, "whole read count", disk.wholeReadCount, 0)
	if onDisk.GetSize() > inMemory.GetSize()/50 {
		t.Errorf("the entry keeps %d of %d bytes in memory", onDisk.GetSize(), inMemory.GetSize())
	}
}

func TestDiskEntryNeverReturnsDamagedBytes(t *testing.T) {
	block, disk, onDisk := newDiskEntry(t)
	manifests, _ := block.SplitPayload(content.KindBlock)
	offsets := []int{len(block.Payload) - 1}
	for offset := len(manifests); offset < len(block.Payload); offset += 1021 {
		offsets = append(offsets, offset)
	}
	for _, offset := range offsets {
		name := fmt.Sprintf("byte %d", offset)
		disk.file[offset] ^= 1
		for _, whole := range [][]byte{nil, disk.file} {
			disk.whole = whole
			testmesh.RequireEqual(t, name, onDisk.GetPayloadRange(content.KindBlock, offset, offset+1), nil)
			testmesh.RequireEqual(t, name+" after the manifest",
				onDisk.GetPayloadRange(content.KindBlock, 0, offset+1), nil)
		}
		disk.whole = block.Payload
		testmesh.RequireEqual(t, name+" of a moved payload",
			onDisk.GetPayloadRange(content.KindBlock, offset, offset+1), block.Payload[offset:offset+1])
		disk.file[offset] ^= 1
	}
	disk.file = disk.file[:len(disk.file)-1]
	disk.whole = nil
	testmesh.RequireEqual(t, "truncated payload", onDisk.GetPayload(content.KindBlock), nil)
}

func TestOtherEncodingOnDiskGivesNoDiskEntry(t *testing.T) {
	block, disk, _ := newDiskEntry(t)
	disk.file = disk.file[1:]
	testmesh.RequireEqual(t, "entry", cache.NewDiskEntry(block, disk.getSource()), nil)
}

func TestRangeFromDiskEqualsRangeFromMemory(t *testing.T) {
	block, disk, onDisk := newDiskEntry(t)
	inMemory := cache.NewEntry(block)
	random := rand.New(rand.NewPCG(2, 0))
	for range 1000 {
		request := &wire.GetRange{Kind: payloadKinds[random.IntN(len(payloadKinds))]}
		if random.IntN(2) == 0 {
			request.ParitySize = transport.FragmentSize
		}
		size := len(inMemory.GetPayload(request.Kind))
		for range 1 + random.IntN(3) {
			offset := uint32(random.IntN(size) >> random.IntN(12))
			request.Spans = append(request.Spans, wire.Span{Offset: offset, Size: uint32(1 + random.IntN(size/4))})
		}
		if !bytes.Equal(onDisk.ReadRange(request), inMemory.ReadRange(request)) {
			t.Fatalf("the replies to %+v differ", request)
		}
	}
	disk.file[len(block.Payload)/2] ^= 1
	whole := &wire.GetRange{Kind: content.KindBlock, Spans: []wire.Span{{Size: uint32(len(block.Payload))}}}
	whole.ParitySize = transport.FragmentSize
	testmesh.RequireEqual(t, "reply with a damaged byte", onDisk.ReadRange(whole), nil)
}

// BenchmarkRangeFromDisk measures a first credit with parity, which starts inside the manifest.
func BenchmarkRangeFromDisk(b *testing.B) {
	block, _, onDisk := newDiskEntry(b)
	spans := []wire.Span{{Offset: 8, Size: uint32(len(block.Payload) / 2)}}
	request := &wire.GetRange{Kind: content.KindBlock, Spans: spans, ParitySize: transport.FragmentSize}
	b.ReportAllocs()
	for b.Loop() {
		b.SetBytes(int64(len(onDisk.ReadRange(request))))
	}
}
