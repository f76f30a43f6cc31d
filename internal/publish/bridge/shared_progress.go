package bridge

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/cli/units"
	"github.com/nuvola-mesh/nuvola/internal/p2p/routing"
)

const (
	// sharedProgressPath serves a sharedDocument, beside /status.
	sharedProgressPath = "/shared"
	// Reading peerFanout random peers every peerInterval spreads a change to 120 bridges in about propagationDelay.
	peerFanout   = 4
	peerInterval = 500 * time.Millisecond
	// peerTimeout bounds the requests that wait for dead peers.
	peerTimeout = 5 * time.Second
	// lingerTime lets the other bridges read that the range is saved. One that misses this repeats the last units.
	lingerTime = 3 * propagationDelay
	// maxSharedBlockCount keeps the states, which peers read twice a second, at 512 kB.
	maxSharedBlockCount = 1 << 28
)

// sharedDocument is what a bridge stores and serves about a shared range.
type sharedDocument struct {
	Version int `json:"version"`
	// Job identifies the network and the selected blocks.
	Job string `json:"job"`
	// Run is how often the range had been finished before. A bridge that was killed
	// keeps the states of its run, and they must not make a later run skip blocks.
	Run    uint64      `json:"run"`
	States []unitState `json:"states"`
}

// finishedDocument is what a bridge keeps of a shared range that it has finished.
type finishedDocument struct {
	Version int    `json:"version"`
	NextRun uint64 `json:"next_run"`
}

// sharedProgress is the state of a range that several bridges publish. It is safe for concurrent use.
type sharedProgress struct {
	layout                  unitLayout
	job, path, finishedPath string

	mutex sync.Mutex
	run   uint64
	// isEnded is set once the cursor may pass the range. No later run is joined then.
	isEnded bool
	plan    *sharedPlan
}

// checkPeers returns an error unless config can share its range with config.PeerURLs.
func (c *Config) checkPeers() error {
	for _, peerURL := range c.PeerURLs {
		parsed, err := url.Parse(peerURL)
		if err != nil || parsed.Host == "" || !slices.Contains([]string{"http", "https"}, parsed.Scheme) {
			return fmt.Errorf("peer %q is invalid: expected http://HOST:PORT of a bridge's --metrics-listen", peerURL)
		}
	}
	switch {
	case len(c.PeerURLs) == 0:
		return nil
	case c.Last == units.NoLastBlock || c.Last-c.First >= maxSharedBlockCount:
		return fmt.Errorf("--peers needs --range A-B with at most %d blocks", maxSharedBlockCount)
	case c.Part.Count == 0 || c.Part.Count > maxSharedBlockCount:
		return errors.New("--peers needs --part I/N, with the number of bridges as N and another I for each")
	case c.MetricsListen == "":
		return errors.New("--peers needs --metrics-listen, at which the other bridges read this one's progress")
	default:
		return nil
	}
}

// openSharedProgress resumes from the data directory. It moves b.Part, which now selects no records, into the plan.
func (b *bridge) openSharedProgress(directory string) {
	part, layout := b.Part, unitLayout(b.getRange())
	b.Part = units.Part{}
	name := fmt.Sprintf("%v%s", b.getRange(), b.formatName())
	b.shared = &sharedProgress{
		layout: layout, job: fmt.Sprintf("%x/%s", b.Network.ID[:], name),
		path: filepath.Join(directory, "shared-"+name+".json"), plan: newSharedPlan(layout.countUnits(), part),
		finishedPath: filepath.Join(directory, "finished-"+name+".json"),
	}
	var finished finishedDocument
	if _, err := readDocument(b.shared.finishedPath, &finished, &finished.Version); err != nil {
		b.Logger.Warn("ignoring the stored count of runs", "path", b.shared.finishedPath, "error", err)
	} else {
		b.shared.run = finished.NextRun
	}
	var stored sharedDocument
	exists, err := readDocument(b.shared.path, &stored, &stored.Version)
	if exists && err == nil {
		err = b.shared.mergeDocument(stored)
	}
	if err != nil {
		b.Logger.Warn("ignoring the stored progress of the range", "path", b.shared.path, "error", err)
	}
}

func (s *sharedProgress) updatePlan(update func(*sharedPlan)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	update(s.plan)
}

func (s *sharedProgress) getDocument() sharedDocument {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return sharedDocument{Version: documentVersion, Job: s.job, Run: s.run, States: slices.Clone(s.plan.states)}
}

func (s *sharedProgress) mergeDocument(document sharedDocument) error {
	unitCount := s.layout.countUnits()
	if document.Version != documentVersion || document.Job != s.job || len(document.States) != unitCount {
		return fmt.Errorf("progress has version %d and %d units of %.120q, expected version %d and %d units of %q",
			document.Version, len(document.States), document.Job, documentVersion, unitCount, s.job)
	}
	s.updatePlan(func(plan *sharedPlan) {
		if document.Run > s.run && !s.isEnded {
			s.run = document.Run
			clear(plan.states)
		}
		if document.Run == s.run {
			plan.mergeStates(document.States, time.Now())
		}
	})
	return nil
}

// tryEndRun reports whether all units are saved. If so, they stay saved.
func (s *sharedProgress) tryEndRun() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isEnded = bytes.Count(s.plan.states, []byte{unitSaved}) == len(s.plan.states)
	return s.isEnded
}

// finishRun makes the next run publish the whole range again.
func (s *sharedProgress) finishRun() error {
	err := writeDocument(s.finishedPath, finishedDocument{documentVersion, s.getDocument().Run + 1})
	return errors.Join(err, os.RemoveAll(s.path))
}

// countSavedBlocks takes all units for equal. The result is the size of the range only if all are saved.
func (s *sharedProgress) countSavedBlocks() uint64 {
	states := s.getDocument().States
	return scaleCount(s.layout.Last-s.layout.First+1, uint64(bytes.Count(states, []byte{unitSaved})), uint64(len(states)))
}

// readPeers merges the progress of random peers. Only a URL of the operator's is trusted, so nothing is pushed.
func (b *bridge) readPeers(ctx context.Context) error {
	var requests sync.WaitGroup
	defer requests.Wait()
	warnings := newWarningLimiter()
	for startTime := time.Now(); timing.Sleep(ctx, peerInterval); {
		for _, peerURL := range routing.SampleSlice(slices.Clone(b.PeerURLs), peerFanout) {
			requests.Go(func() {
				requestContext, cancel := context.WithTimeout(ctx, peerTimeout)
				defer cancel()
				var document sharedDocument
				err := b.fetchJSON(requestContext, strings.TrimSuffix(peerURL, "/")+sharedProgressPath, &document)
				if err == nil {
					err = b.shared.mergeDocument(document)
				}
				// Bridges start and end at slightly different times.
				if err != nil && time.Since(startTime) > peerTimeout && b.tracker.getCursor() <= b.Last && ctx.Err() == nil {
					warnings.Do(func() { b.Logger.Warn("cannot read the progress of a bridge", "url", peerURL, "error", err) })
				}
			})
		}
	}
	return nil
}

// persistSharedProgress stores the states whenever they have changed.
func (b *bridge) persistSharedProgress(ctx context.Context) error {
	warnings := newWarningLimiter()
	var stored sharedDocument
	for isRunning := true; isRunning; {
		isRunning = timing.Sleep(ctx, cursorInterval)
		document := b.shared.getDocument()
		if document.Run == stored.Run && bytes.Equal(document.States, stored.States) {
			continue
		}
		if err := writeDocument(b.shared.path, document); err != nil {
			warnings.Do(func() { b.Logger.Warn("writing to the data directory failed, retrying", "error", err) })
			continue
		}
		stored = document
	}
	return nil
}
