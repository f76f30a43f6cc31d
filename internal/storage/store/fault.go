package store

import (
	"cmp"
	"crypto/rand"
	"errors"
	"io"
	"time"
)

const (
	// The delay before a probe doubles with each fault and each failed probe. A
	// disk that passes probes and fails records therefore wastes the transfers in
	// progress only once in maxProbeDelay.
	minProbeDelay = 2 * time.Second
	maxProbeDelay = 2 * time.Minute
	// probeDelayResetTime without a fault restores minProbeDelay.
	probeDelayResetTime = 10 * time.Minute
	// probeSize is one batch of records, so that a file system with only a few
	// free blocks does not count as recovered.
	probeSize = 2 << 20
)

// WriteFault describes a period in which the store's writes fail.
type WriteFault struct {
	Since time.Time
	Cause error // the latest failure
}

// writeBreaker is the circuit breaker of writes. A failed write opens it, and
// only a successful probe closes it. Its methods perform no I/O.
type writeBreaker struct {
	fault        *WriteFault // nil while closed; immutable
	failureCount uint64
	// blobSize is the file length of the largest metadata blob that failed in this fault.
	blobSize     int64
	probeDelay   time.Duration
	probeTime    time.Time
	recoveryTime time.Time
}

func (b *writeBreaker) recordFailure(cause error, blobSize int64, now time.Time) {
	b.failureCount++
	b.blobSize = max(b.blobSize, blobSize)
	if b.fault != nil {
		b.fault = &WriteFault{Since: b.fault.Since, Cause: cause}
		return
	}
	b.fault = &WriteFault{Since: now, Cause: cause}
	if now.Sub(b.recoveryTime) >= probeDelayResetTime {
		b.probeDelay = 0
	}
	b.scheduleProbe(now)
}

func (b *writeBreaker) recordProbe(result error, now time.Time) {
	if result == nil {
		b.fault, b.blobSize, b.recoveryTime = nil, 0, now
		return
	}
	b.recordFailure(result, 0, now)
	b.scheduleProbe(now)
}

func (b *writeBreaker) scheduleProbe(now time.Time) {
	b.probeDelay = min(max(2*b.probeDelay, minProbeDelay), maxProbeDelay)
	b.probeTime = now.Add(b.probeDelay)
}

// observeWrite starts or extends a write fault unless result is nil or a
// documented refusal. It returns result.
func (s *Store) observeWrite(result error) error {
	for _, refusal := range []error{nil, ErrFull, ErrOutsideRadius, ErrTooLarge, ErrClosed, errDamagedInode} {
		if errors.Is(result, refusal) {
			return result
		}
	}
	s.updateState(func() { s.breaker.recordFailure(result, 0, time.Now()) })
	return result
}

// ProbeWrites tests the disk if there is a write fault and its backoff has
// elapsed, and ends the fault if the test passes. Call it periodically, from one goroutine.
func (s *Store) ProbeWrites() {
	s.stateMutex.RLock()
	breaker := s.breaker
	s.stateMutex.RUnlock()
	if breaker.fault == nil || time.Now().Before(breaker.probeTime) {
		return
	}
	s.lockWriter()
	defer s.unlockWriter()
	if !s.closed.Load() {
		s.disableNearCopiesAfter(breaker.fault.Cause)
		result := s.writeProbe(breaker.blobSize)
		s.updateState(func() { s.breaker.recordProbe(result, time.Now()) })
	}
}

// writeProbe writes, syncs and removes a temporary file of at least blobSize
// bytes, and syncs the records directory. It requires writeLock.
func (s *Store) writeProbe(blobSize int64) error {
	if err := cmp.Or(s.pinned.CheckPaths(), s.measureRoot()); err != nil {
		return err
	}
	// Half of the free space leaves room for the file's extent blocks.
	size := max(blobSize, min(probeSize, s.getBudget().computeFreeBytes()/2))
	if err := s.ensureBlobSpace(size); err != nil {
		return err
	}
	_, err := s.writeTemporaryFile(size, func(file io.Writer) error {
		_, err := io.CopyN(file, rand.Reader, size) // A file system may compress zeros.
		return err
	})
	if err := cmp.Or(err, s.measureRoot()); err != nil {
		return err
	}
	return s.probeRecordsDirectory()
}

// probeRecordsDirectory adds, removes and syncs an entry of the records directory.
func (s *Store) probeRecordsDirectory() error {
	// The name is constant, so that failed removals leave at most one empty file.
	path := getTemporaryPath(s.recordsDirectory, 0)
	if err := s.removeFile(path); err != nil {
		return err
	}
	file, err := s.fileSystem.Create(path)
	if err != nil {
		return err
	}
	return errors.Join(file.Close(), s.removeFile(path), s.fileSystem.SyncDirectory(s.recordsDirectory))
}
