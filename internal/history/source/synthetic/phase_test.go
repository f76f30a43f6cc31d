package synthetic

import (
	"testing"
	"time"
)

func TestFastPhaseAgreesWithPublishTimes(t *testing.T) {
	config := Config{
		BlockCount:    10,
		BlockInterval: 12 * time.Second,
		StartTime:     time.Unix(1e9, 0),
		FastPhase:     FastPhase{Offset: 3, Count: 5, Interval: time.Second},
	}
	for index, seconds := range []time.Duration{12, 24, 36, 37, 38, 39, 40, 41, 53, 65} {
		number := config.BlockCount + uint64(index)
		expected := config.StartTime.Add(seconds * time.Second)
		if actual := config.getPublishTime(number); !actual.Equal(expected) {
			t.Errorf("block %d is published at %s, expected %s", number, actual, expected)
		}
		countBefore := config.getBlockCountAt(expected.Add(-time.Nanosecond))
		if count := config.getBlockCountAt(expected); countBefore != number || count != number+1 {
			t.Errorf("the block count changes from %d to %d when block %d is published", countBefore, count, number)
		}
	}
}

func TestFastIntervalMustBePositiveAndAtMostTheBlockInterval(t *testing.T) {
	for _, interval := range []time.Duration{-1, 0, 2 * time.Second} {
		config := Config{BlockInterval: time.Second, FastPhase: FastPhase{Count: 1, Interval: interval}}
		if config.Validate() == nil {
			t.Errorf("a fast interval of %s is accepted", interval)
		}
	}
}

func TestOnlyTheFirstLiveBlocksAreEmpty(t *testing.T) {
	config := Config{Seed: 1, BlockCount: 10}.applyDefaults()
	plain := newSizeModel(config)
	config.EmptyCount = 5
	model := newSizeModel(config)
	for number := range uint64(30) {
		key := blockID{number: number}.deriveKey(config.Seed)
		expected := plain.computePayloadSize(number, key)
		if number >= 10 && number < 15 {
			expected = 0
		}
		if actual := model.computePayloadSize(number, key); actual != expected {
			t.Errorf("block %d has a payload of %d bytes, expected %d", number, actual, expected)
		}
	}
}

func TestRecentBlocksHaveTheSizesOfLiveOnes(t *testing.T) {
	config := Config{Seed: 1, BlockCount: 10, LiveBlockSize: 1_100_000}.applyDefaults()
	plain := newSizeModel(config)
	config.BlockCount = 25
	config.RecentCount = 15
	model := newSizeModel(config)
	for number := range uint64(30) {
		key := blockID{number: number}.deriveKey(config.Seed)
		if actual, expected := model.computePayloadSize(number, key), plain.computePayloadSize(number, key); actual != expected {
			t.Errorf("block %d has a payload of %d bytes, expected %d", number, actual, expected)
		}
	}
	const expected = "seed 1, block count 25 and block size 75000 with 15 recent blocks of size 1100000"
	if actual := newCacheHeader(config).String(); actual != expected {
		t.Errorf("the cache header is %q, expected %q", actual, expected)
	}
	config.RecentCount = 26
	if config.Validate() == nil {
		t.Error("26 recent blocks of 25 are accepted")
	}
}
