package coordinator

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/cli/units"
)

func sendRequest(handler http.Handler, method, path, body string) *httptest.ResponseRecorder {
	recorder := httptest.NewRecorder()
	handler.ServeHTTP(recorder, httptest.NewRequest(method, path, strings.NewReader(body)))
	return recorder
}

func TestBarrierGivesAllHostsOneResultAndDropsALostHost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		handler := NewHandler(Config{HostCount: 10})
		arrive := func(name string, host int) string {
			return sendRequest(handler, http.MethodPut, fmt.Sprintf("/barriers/%s/%d", name, host), fmt.Sprint(host)).Body.String()
		}
		for host := range 9 {
			time.Sleep(stragglerTimeout)
			if result := arrive("first", 8-host); result != "" {
				t.Fatalf("result is %q after %d of 10 hosts", result, host+1)
			}
		}
		time.Sleep(stragglerTimeout)
		expected := fmt.Sprintf("%d\n012345678", time.Now().Unix())
		for host := range 9 {
			if result := arrive("first", host); result != expected {
				t.Errorf("host %d got %q, expected %q", host, result, expected)
			}
			time.Sleep(time.Second)
		}
		for host := range 9 {
			if result := arrive("second", host); (result != "") != (host == 8) {
				t.Errorf("result is %q after %d of the 9 remaining hosts", result, host+1)
			}
		}
	})
}

// A bridge of speed 0 is lost after its first claim.
func TestSlowAndLostBridgesLeaveAShortTail(t *testing.T) {
	const bridgeCount, partCount, partLength = 40, 320, 100
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		queue := newPartQueue(bridgeCount, partCount)
		speeds, totalSpeed := make([]uint64, bridgeCount), uint64(0)
		for index := range speeds {
			speeds[index] = []uint64{0, 1, 7, 8, 9, 10, 10, 11, 12, 13}[random.IntN(10)]
			totalSpeed += speeds[index]
		}
		claims, positions := make([]*units.Part, bridgeCount), make([]uint64, bridgeCount)
		isPublished := make([]bool, partCount*partLength)
		limit := 3 * partCount * partLength / (2 * totalSpeed)
		for elapsed := uint64(0); slices.Contains(queue.isSaved, false); elapsed++ {
			if elapsed > limit {
				t.Fatalf("seed %d: not saved after %d steps, which is 1.5 times the least", seed, limit)
			}
			for index, speed := range speeds {
				if claims[index] == nil || queue.isPartSaved(*claims[index]) {
					claim, isClaimed := queue.claimPart()
					if !isClaimed {
						break
					}
					claims[index], positions[index] = &claim, claim.First*partLength
				}
				for end := min(positions[index]+speed, (claims[index].Last+1)*partLength); positions[index] < end; positions[index]++ {
					isPublished[positions[index]] = true
				}
				if positions[index] == (claims[index].Last+1)*partLength {
					queue.markSaved(*claims[index])
				}
			}
		}
		if _, isClaimed := queue.claimPart(); isClaimed || slices.Contains(isPublished, false) {
			t.Errorf("seed %d: a further claim is %t, and block %d is unpublished", seed, isClaimed, slices.Index(isPublished, false))
		}
	}
}

func TestResultsStayInTheirDirectory(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "results")
	if err := os.Mkdir(directory, 0o700); err != nil {
		t.Fatal(err)
	}
	root, err := os.OpenRoot(directory)
	if err != nil {
		t.Fatal(err)
	}
	defer root.Close()
	handler := NewHandler(Config{Results: root})
	sendRequest(handler, http.MethodPut, "/results/load/7/log", "text")
	if content, err := os.ReadFile(filepath.Join(directory, "load", "7", "log")); string(content) != "text" {
		t.Errorf("file has %q, error %v", content, err)
	}
	for _, path := range []string{"/results/%2E%2E/7/log", "/results/load/7/..%2F..%2F..%2Flog", "/queues/old/9/9", "/queues/old/0/99999999"} {
		if code := sendRequest(handler, http.MethodPut, path, "text").Code; code != http.StatusBadRequest {
			t.Errorf("%s: status is %d, expected 400", path, code)
		}
	}
}
