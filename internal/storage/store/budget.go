package store

import "github.com/nuvola-mesh/nuvola/internal/storage/store/vfs"

const (
	// MinCap is the smallest cap on a file system with blocks of up to 16 KiB.
	// With 4 KiB blocks it leaves about half of the cap to records.
	MinCap = 2_000_000
	// minCapBlocks is the smallest cap, in blocks, where blocks are larger.
	minCapBlocks = 96

	// slackBlocks stay free before a directory entry is added. On ext4 one entry
	// can allocate a leaf block, two index blocks and two extent blocks; the
	// remainder holds the temporary file of SetRadius.
	slackBlocks = 8
	// replacementBlocks is the total by which replacements may grow a full store
	// beyond what their records were charged. It covers the rounding of packs.
	replacementBlocks = 13
	// ProofLength is the growth of a record that satisfies Options.LacksProof.
	ProofLength = 256

	// minBlobReservation is for the largest metadata blob: a state of 300 kB.
	minBlobReservation = 384 << 10
	// The reservation exceeds that blob by 1/blobMarginDivisor of the cap, so that
	// the node has time to hand records off as the state grows. The bounds are the
	// tile roots of half a million and of 25 million blocks.
	blobMarginDivisor = 512
	minBlobMargin     = 64 << 10
	maxBlobMargin     = 3 << 20
	// smallBlobsReservation covers all other blobs: a peer table of 100 kB.
	smallBlobsReservation = 128 << 10
	// With one minBlobMargin, maxTilesReservation holds 36 tiles in the blob TilesBlobName:
	// the 34 that blocks without a proof can span, and 2 that a last offer can add.
	maxTilesReservation = 240 << 10
	// Small stores reserve 1/tilesReservationDivisor of their cap above MinCap. That is less than the repair reserve,
	// so their share of a full mesh still fits. Their other tiles use what the state leaves of minBlobReservation.
	tilesReservationDivisor = 32

	// An ext4 inode holds inodeExtentCount extents. More need extent blocks, whose
	// header and entries have extentSize bytes each.
	inodeExtentCount = 4
	extentSize       = 12
)

// blockSize is the allocation unit of a file system, in bytes.
type blockSize int64

func (s blockSize) countBlocks(length int64) int64 { return (length + int64(s) - 1) / int64(s) }

func (s blockSize) countBytes(blockCount int64) int64 { return blockCount * int64(s) }

func (s blockSize) roundUp(length int64) int64 { return s.countBytes(s.countBlocks(length)) }

// estimateAllocation returns the allocated size of a file of length bytes in the
// worst case, in which every block is a separate extent.
func (s blockSize) estimateAllocation(length int64) int64 {
	extentsPerBlock := int64(s)/extentSize - 1
	blockCount := s.countBlocks(length)
	for levelCount := blockCount; levelCount > inodeExtentCount; {
		levelCount = (levelCount + extentsPerBlock - 1) / extentsPerBlock
		blockCount += levelCount
	}
	return s.countBytes(blockCount)
}

// computeCharge returns the bytes that an existing file counts against the cap.
func (s blockSize) computeCharge(info vfs.Info) int64 {
	return max(info.AllocatedSize, s.roundUp(info.ApparentSize))
}

// rootUsage is the size of everything outside the records directory.
type rootUsage struct {
	tilesBytes       int64 // the blob TilesBlobName
	blobBytes        int64 // all other metadata blobs
	largestBlobBytes int64
	otherBytes       int64 // the directory itself, keys, radius and foreign files
	foreignBytes     int64 // the part of otherBytes that the store did not write
}

// budget divides the cap. Its methods perform no I/O.
type budget struct {
	blockSize blockSize
	capBytes  int64
	// limitBytes bounds the directory's size. It equals capBytes except in a drain.
	limitBytes     int64
	root           rootUsage
	recordBytes    int64 // indexed records
	directoryBytes int64 // the records directory itself
	stagedBytes    int64 // its temporary files
	unindexedBytes int64 // its foreign, unreadable and undeletable files
	rootWriteBytes int64 // files written outside it since root was measured
	// removedBytes is free space that a power loss could allocate again, because
	// the removals are not yet durable.
	removedBytes int64
	// refusedBlobBytes is the largest blob that did not fit. Its reservation lowers
	// the record capacity, so that the node hands records off until it fits.
	refusedBlobBytes int64
	// proofBytes is the sum of catalog.proofCharges.
	proofBytes int64
	// packOverheadBytes is the allocated size of all packs minus their live records.
	packOverheadBytes int64
	hasPacks          bool
	// Near copies and their directory are used, but not reserved, because any write may delete them.
	nearBytes, nearDirectoryBytes int64
	isNearDisabled                bool
	// pageBytes is the part of nearBytes that index pages take. removedPageCount of them have been deleted.
	pageBytes        int64
	removedPageCount uint64
}

func (b budget) computeUsedBytes() int64 {
	return b.root.blobBytes + b.root.tilesBytes + b.root.otherBytes + b.rootWriteBytes +
		b.nearBytes + b.nearDirectoryBytes +
		b.recordBytes + b.packOverheadBytes + b.directoryBytes + b.unindexedBytes + b.stagedBytes
}

// computeFreeBytes returns the size of the largest file that may be created now.
func (b budget) computeFreeBytes() int64 {
	return b.limitBytes - b.computeUsedBytes() - b.blockSize.countBytes(slackBlocks)
}

// computeReservedBytes returns the part of the cap that the files beside the records need.
// The largest blob counts twice, because its old and new versions coexist during
// a rewrite. Between rewrites, records and packs are rewritten in the second reservation.
// Tiles increase the result only if they fit neither tilesReservation nor the unused part of the others.
func (b budget) computeReservedBytes(tilesReservation int64) int64 {
	largestBlob := max(b.root.largestBlobBytes, b.refusedBlobBytes)
	smallBlobs := b.root.blobBytes - b.root.largestBlobBytes
	plannedBytes := 2*b.blockSize.estimateAllocation(max(minBlobReservation, largestBlob+b.computeBlobMargin())) +
		max(smallBlobsReservation, smallBlobs) + tilesReservation
	requiredBytes := largestBlob + smallBlobs + b.root.tilesBytes +
		b.blockSize.estimateAllocation(max(largestBlob, b.root.tilesBytes))
	return max(plannedBytes, requiredBytes) +
		b.root.otherBytes + b.packOverheadBytes + b.directoryBytes + b.unindexedBytes +
		b.blockSize.countBytes(slackBlocks+replacementBlocks)
}

func (b budget) computeTilesReservation() int64 {
	return min(max(0, b.capBytes-MinCap)/tilesReservationDivisor, maxTilesReservation)
}

func (b budget) computeBlobMargin() int64 {
	return min(max(b.capBytes/blobMarginDivisor, minBlobMargin), maxBlobMargin)
}

// computeRemovalHeadroom returns the free bytes that removing a record may need.
func (b budget) computeRemovalHeadroom() int64 {
	if !b.hasPacks {
		return 0
	}
	return b.blockSize.estimateAllocation(maxPackLength)
}

// computeRecordCapacity is negative if the reservations exceed the cap. It excludes all that
// the stored records will need later, so it does not decrease when their proofs and tiles arrive.
func (b budget) computeRecordCapacity() int64 {
	return b.capBytes - b.computeReservedBytes(b.computeTilesReservation()) - b.proofBytes
}

// canGrowRecords reports whether recordBytes may increase by growth.
func (b budget) canGrowRecords(growth int64, isReplacement bool) bool {
	available := b.computeRecordCapacity() - b.recordBytes
	if !isReplacement {
		return growth <= available
	}
	available += b.proofBytes
	if b.limitBytes > b.capBytes {
		// A drain must be able to add a tile proof, or it cannot hand that record off.
		available = b.limitBytes - b.computeReservedBytes(0) - b.recordBytes
	}
	return growth <= max(0, available+b.blockSize.countBytes(replacementBlocks))
}
