package content

import (
	"testing"
	"time"
)

func TestInflatedSegmentsAreVerifiedOneAtATime(t *testing.T) {
	manifest := &Manifest{evidence: new(Evidence), Segments: []Segment{{Size: 1024, DecodedSize: 32 << 20}, {Size: 1024, DecodedSize: 4096}}}
	release, ended := reserveOutput(manifest.Segments), make(chan int)
	for index := range manifest.Segments {
		go func() {
			_, _ = manifest.VerifySegment(index, make([]byte, 1024))
			ended <- index
		}()
	}
	if index := <-ended; index != 1 {
		t.Fatalf("segment %d ended first, expected the ordinary one", index)
	}
	select {
	case <-ended:
		t.Fatal("two inflated segments were verified at once")
	case <-time.After(500 * time.Millisecond):
	}
	release()
	<-ended
}
