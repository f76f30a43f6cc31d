package workload

import (
	"reflect"
	"slices"
	"testing"
	"time"
)

func TestScaledDayKeepsTheSharesOfAWholeDay(t *testing.T) {
	mix := NewReferenceMix()
	mix.Rate = 1000
	mix.BlockCount = 100
	mix.ScaledDay = &ScaledDay{NewestCount: 256, FirstOlder: 5000, OlderCount: 62}
	requests := generateTrace(t, mix, Shard{})
	isInRange := func(value *uint64, first, end uint64) bool { return value != nil && *value >= first && *value < end }
	// The harmonic numbers of 256, of 256 + 6,944/62 and of 7,200.
	const newestSum, firstOlderSum, daySum = 6.124, 6.487, 9.459
	assertShare(t, requests, 0.75*newestSum/daySum, func(r Request) bool { return isInRange(r.BehindHead, 0, 256) })
	assertShare(t, requests, 0.75*(1-newestSum/daySum), func(r Request) bool { return isInRange(r.Number, 5000, 5062) })
	assertShare(t, requests, 0.75*(firstOlderSum-newestSum)/daySum, func(r Request) bool {
		return isInRange(r.Number, 5061, 5062)
	})
	assertShare(t, requests, 0.25, func(r Request) bool { return isInRange(r.Number, 0, 100) })
}

func TestPollsComeFromSelectedClientsAndChangeNoFetch(t *testing.T) {
	mix := NewReferenceMix()
	mix.WarmUp = 5 * time.Second
	expected := generateTrace(t, mix, Shard{})
	mix.PollRate = 300
	mix.CanPoll = func(client int64) bool { return client%2 == 0 }
	requests := generateTrace(t, mix, Shard{})
	assertShare(t, requests, 300.0*60/(300*60+100*65), Request.IsPoll)
	isKnown := map[int64]bool{}
	for _, request := range requests {
		if request.IsPoll() && (!isKnown[request.Client] || request.Client%2 != 0 || request.GetOffset() < mix.WarmUp) {
			t.Fatalf("poll %+v is from a new or excluded client, or in the warm-up", request)
		}
		isKnown[request.Client] = true
	}
	if !reflect.DeepEqual(slices.DeleteFunc(requests, Request.IsPoll), expected) {
		t.Error("the fetches differ from those of the trace without polls")
	}
}

func TestRateStepsDivideTheDuration(t *testing.T) {
	mix := NewReferenceMix()
	mix.WarmUp = 20 * time.Second
	if err := mix.SetRateSteps([]float64{1, 4, 2}); err != nil {
		t.Fatal(err)
	}
	requests := generateTrace(t, mix, Shard{})
	for index, factor := range []float64{1, 1, 4, 2} {
		assertShare(t, requests, factor/8, func(r Request) bool { return int(r.GetOffset()/mix.WarmUp) == index })
	}
	if mix.SetRateSteps([]float64{0.5}) == nil {
		t.Error("a factor of 0.5 is accepted")
	}
}
