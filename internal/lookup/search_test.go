package lookup

import (
	"slices"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/wire"
)

func TestBusyHolderIsAskedAgainWhileRedirectsContinue(t *testing.T) {
	now, s := time.Now(), newSearch(wire.PurposeInteractive, content.KindBody)
	s.addPath([]wire.Contact{{Position: 0}})
	busy := s.takeWave(now, time.Second)[0]
	s.markAnswered(busy)
	s.markHolder(busy)
	s.markBusy()
	referrer := busy
	for position := uint64(1); s.waveCount <= busyRetryWaves; position += 4 {
		s.addReferral(referrer, []wire.Contact{{Position: position}, {Position: position + 1}, {Position: position + 2}, {Position: position + 3}}, wire.ReferralRoute, now, 0)
		wave := s.takeWave(now, time.Second)
		if slices.Contains(wave, busy) {
			return
		}
		referrer = wave[0]
		s.markAnswered(referrer)
	}
	t.Errorf("the busy holder was not asked again in %d waves", s.waveCount)
}
