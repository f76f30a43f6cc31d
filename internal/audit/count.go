package audit

import (
	"cmp"
	"context"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/record"
	"github.com/nuvola-mesh/nuvola/internal/storage/replication"
)

// overdueCheckInterval is the resolution of hedgeDelay.
const overdueCheckInterval = 50 * time.Millisecond

// blockReader returns the verified bytes of a block, or nil if they are not retrievable.
type blockReader func(ctx context.Context, block *subject) (record.Canonical, error)

// countJob is a set of subjects whose copies are to be counted.
type countJob struct {
	subjects []*subject
	// recordSize is the estimated mean size of the subjects.
	recordSize int
	// readBlock, if set, supplies the bytes of a block that lacks them and that some member has confirmed.
	readBlock blockReader
	// onProgress, if set, receives the number of subjects that are finished.
	onProgress func(finishedCount int)
}

// verification is the result of comparing the proofs of a search with the record's bytes.
type verification struct {
	search       *search
	isRead       bool
	wrongIndexes []int
	duration     time.Duration
	err          error
}

// sweepRunner does the I/O of a sweep.
type sweepRunner struct {
	*sweep
	job           countJob
	tasks         sync.WaitGroup
	replies       chan challengeReply
	verifications chan verification
	readCount     int
	readLimit     readLimit
	// hashingSlots leave the scheduler's queue short, so that replies are not late.
	hashingSlots chan struct{}
}

// runSweep counts the copies of the job's identified subjects on the members that have not failed.
func (c *census) runSweep(ctx context.Context, job countJob) error {
	recordSize := max(job.recordSize, 1)
	batchSize := min(max(replication.MaxBatchSize/recordSize, 1), wire.MaxChallengeCount)
	r := &sweepRunner{
		sweep:         newSweep(c, batchSize),
		job:           job,
		replies:       make(chan challengeReply, len(c.view.Members)),
		verifications: make(chan verification, maxReadLimit),
		readLimit:     newReadLimit(recordSize),
		hashingSlots:  make(chan struct{}, runtime.GOMAXPROCS(0)),
	}
	defer r.tasks.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	// In the order of content IDs, neighbors fill a challenge together.
	comparePositions := func(a, b *subject) int { return cmp.Compare(a.id.Position(), b.id.Position()) }
	for _, added := range slices.SortedFunc(slices.Values(job.subjects), comparePositions) {
		if added.isIdentified() {
			r.addSubject(added)
		}
	}
	ticker := time.NewTicker(overdueCheckInterval)
	defer ticker.Stop()
	for r.startTasks(ctx); r.unfinishedCount > 0 && ctx.Err() == nil; r.startTasks(ctx) {
		if err := r.awaitEvent(ctx, ticker.C); err != nil {
			return err
		}
	}
	return ctx.Err()
}

func (r *sweepRunner) awaitEvent(ctx context.Context, ticks <-chan time.Time) error {
	select {
	case <-ctx.Done():
	case reply := <-r.replies:
		r.applyReply(reply)
		r.applyQueuedReplies()
	case <-ticks:
		r.applyQueuedReplies()
		r.markOverdue(time.Now())
		if r.job.onProgress != nil {
			r.job.onProgress(len(r.job.subjects) - r.unfinishedCount)
		}
	case result := <-r.verifications:
		if result.err != nil {
			return result.err
		}
		r.readCount--
		if result.search.canonical == nil {
			r.readLimit.recordRead(result.duration)
		}
		r.applyVerification(result)
	}
	return nil
}

func (r *sweepRunner) applyQueuedReplies() {
	for range len(r.replies) {
		r.applyReply(<-r.replies)
	}
}

func (r *sweepRunner) startTasks(ctx context.Context) {
	for {
		index, batch := r.selectChallenge(time.Now())
		if len(batch) == 0 {
			break
		}
		ids := make([]content.ID, len(batch))
		for offset, asking := range batch {
			ids[offset] = asking.id
		}
		peer := r.view.Members[index].Contact
		hasAnswered := r.hasAnswered[index]
		r.tasks.Go(func() {
			reply := sendChallenge(ctx, r.mesh, peer, ids, hasAnswered)
			reply.memberIndex = index
			r.replies <- reply
		})
	}
	for len(r.unverified) > 0 && r.readCount < r.readLimit.value {
		settled := r.unverified[0]
		r.unverified = r.unverified[1:]
		r.readCount++
		r.tasks.Go(func() { r.verifications <- r.verifyProofs(ctx, settled) })
	}
}

func (r *sweepRunner) verifyProofs(ctx context.Context, settled *search) verification {
	result := verification{search: settled}
	startTime := time.Now()
	canonical := settled.canonical
	if canonical == nil && !settled.isTile && r.job.readBlock != nil {
		canonical, result.err = r.job.readBlock(ctx, settled.subject)
	}
	if canonical != nil {
		r.hashingSlots <- struct{}{}
		result.isRead = true
		result.wrongIndexes = listWrongProvers(canonical, settled.proofs)
		<-r.hashingSlots
	}
	result.duration = time.Since(startTime)
	return result
}
