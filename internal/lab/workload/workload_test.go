package workload

import (
	"bytes"
	"math"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"
)

const validLine = `{"at_ms": 12.5, "client": 7, "kind": "body", "by": "hash", "number": 0}`

func readTrace(t *testing.T, text string, shard Shard) ([]Request, error) {
	path := filepath.Join(t.TempDir(), "trace.jsonl")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return ReadFile(path, shard)
}

func generateTrace(t *testing.T, mix Mix, shard Shard) []Request {
	var output bytes.Buffer
	if err := Write(&output, mix); err != nil {
		t.Fatal(err)
	}
	requests, err := readTrace(t, output.String(), shard)
	if err != nil {
		t.Fatal(err)
	}
	return requests
}

func assertShare(t *testing.T, requests []Request, expected float64, matches func(Request) bool) {
	t.Helper()
	matchCount := 0
	for _, request := range requests {
		if matches(request) {
			matchCount++
		}
	}
	if share := float64(matchCount) / float64(len(requests)); !isInRange(share, expected-0.02, expected+0.02) {
		t.Errorf("share is %.3f, expected %.3f", share, expected)
	}
}

func TestReferenceMix(t *testing.T) {
	requests := generateTrace(t, NewReferenceMix(), Shard{})
	if len(requests) < 5700 || len(requests) > 6300 {
		t.Errorf("trace has %d requests, expected about 6000", len(requests))
	}
	if !reflect.DeepEqual(requests, generateTrace(t, NewReferenceMix(), Shard{})) {
		t.Error("one seed gave two traces")
	}
	assertShare(t, requests, 0.5, func(r Request) bool { return r.Kind == KindHeader })
	assertShare(t, requests, 0.2, func(r Request) bool { return r.Kind == KindBody })
	assertShare(t, requests, 1.0/3, func(r Request) bool { return r.By == ByHash })
	assertShare(t, requests, 0.75, func(r Request) bool { return r.BehindHead != nil })
	// H(10) / H(7200) = 0.31
	assertShare(t, requests, 0.75*0.31, func(r Request) bool { return r.BehindHead != nil && *r.BehindHead < 10 })
	requestCounts := map[int64]int{}
	assertShare(t, requests, 0.2, func(r Request) bool { requestCounts[r.Client]++; return requestCounts[r.Client] == 1 })
}

func TestHotBlockBunchesAndBurst(t *testing.T) {
	hot, bunched, burst := NewReferenceMix(), NewReferenceMix(), NewReferenceMix()
	hot.HotShare, hot.HotBlock, hot.HotFrom = 0.5, 9, 30*time.Second
	assertShare(t, generateTrace(t, hot, Shard{}), 0.25, func(r Request) bool { return r.IsHot && *r.Number == 9 && r.AtMs >= 30000 })
	bunched.BunchShare = 0.5
	assertShare(t, generateTrace(t, bunched, Shard{}), 0.5+0.5/6, func(r Request) bool { return math.Mod(r.AtMs, 12000) < 2000 })
	burst.BurstFactor, burst.BurstFrom, burst.BurstDuration = 3, 10*time.Second, 20*time.Second
	assertShare(t, generateTrace(t, burst, Shard{}), 0.6, func(r Request) bool { return isInRange(r.AtMs, 10000, 30000) })
}

func TestShardsPartitionClients(t *testing.T) {
	shardOfClient, requestCount := map[int64]uint64{}, 0
	for index := range uint64(3) {
		for _, request := range generateTrace(t, NewReferenceMix(), Shard{Index: index, Count: 3}) {
			if previous, ok := shardOfClient[request.Client]; ok && previous != index {
				t.Fatalf("client %d is in shards %d and %d", request.Client, previous, index)
			}
			shardOfClient[request.Client] = index
			requestCount++
		}
	}
	if expected := len(generateTrace(t, NewReferenceMix(), Shard{})); requestCount != expected {
		t.Errorf("shards have %d requests, expected %d", requestCount, expected)
	}
}

func TestReadFileAcceptsEditedText(t *testing.T) {
	requests, err := readTrace(t, "\uFEFF"+strings.Replace(validLine, "body", " Body", 1)+"\r\n\r\n", Shard{})
	expected := []Request{{AtMs: 12.5, Client: 7, Kind: KindBody, By: ByHash, Number: new(uint64)}}
	if err != nil || !reflect.DeepEqual(requests, expected) {
		t.Errorf("ReadFile returned %v, %v", requests, err)
	}
}

func TestReadFileNamesInvalidLine(t *testing.T) {
	for original, replacement := range map[string]string{
		"12.5": "-1", "body": "tile", "hash": "name", `"number"`: `"height"`, "0}": `0, "behind_head": 1}`, "}": "", "7": strings.Repeat(" ", 2<<20),
	} {
		_, err := readTrace(t, validLine+"\n"+strings.Replace(validLine, original, replacement, 1), Shard{})
		if err == nil || !strings.Contains(err.Error(), "line 2") {
			t.Errorf("with %s replaced, ReadFile returned %v", original, err)
		}
	}
}

func FuzzReadFile(f *testing.F) {
	f.Add(validLine)
	f.Fuzz(func(t *testing.T, text string) {
		requests, _ := readTrace(t, text, Shard{})
		for _, request := range requests {
			if request.GetOffset() < 0 || (request.Number == nil && request.BehindHead == nil) {
				t.Errorf("accepted %+v", request)
			}
		}
	})
}
