package rpctest

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/nuvola-mesh/nuvola/internal/testutil/testfixture"
)

// shardSize is the number of requests of one parallel subtest, which stops at
// its first mismatch.
const shardSize = 100

// FormatCall returns a JSON-RPC request. format and values give its parameters.
func FormatCall(method, format string, values ...any) string {
	return fmt.Sprintf(`{"jsonrpc":"2.0","id":1,"method":%q,"params":[%s]}`, method, fmt.Sprintf(format, values...))
}

// PostRequest returns the response body, without surrounding white space.
func PostRequest(t testing.TB, url, request string) string {
	t.Helper()
	response, err := http.Post(url, "application/json", strings.NewReader(request))
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil {
		t.Fatal(err)
	}
	return strings.TrimSpace(string(body))
}

// CompareWithGeth requires byte-equal replies from two endpoints that serve the
// test chain, for every method on every block and for invalid requests.
func CompareWithGeth(t *testing.T, url, gethURL string) {
	t.Helper()
	requests := buildRequests(t, gethURL)
	t.Run("geth", func(t *testing.T) {
		for shard := range slices.Chunk(requests, shardSize) {
			t.Run("shard", func(t *testing.T) {
				t.Parallel()
				compareReplies(t, url, gethURL, shard)
			})
		}
	})
	t.Logf("compared %d requests", len(requests))
}

func compareReplies(t *testing.T, url, gethURL string, requests []string) {
	for _, request := range requests {
		// One message of encoding/json contains the name of the server's Go package.
		expected := strings.Replace(PostRequest(t, gethURL, request), "type filters.input", "type rpc.input", 1)
		if actual := PostRequest(t, url, request); actual != expected {
			t.Fatalf("request %.300s\n  actual %.600s\nexpected %.600s", request, actual, expected)
		}
	}
}

// RunCases runs the execution-apis cases, METHOD/NAME.io, of the test data or of
// the directory in the environment variable NUVOLA_RPC_CASES.
func RunCases(t *testing.T, url string) {
	t.Helper()
	directory := cmp.Or(os.Getenv("NUVOLA_RPC_CASES"), testfixture.GetPath(t, "execution-apis"))
	paths, err := filepath.Glob(filepath.Join(directory, "*", "*.io"))
	if err != nil || len(paths) == 0 {
		t.Fatalf("no cases in %s: %v", directory, err)
	}
	for _, path := range paths {
		data, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		_, exchange, _ := strings.Cut(string(data), ">> ")
		request, expected, _ := strings.Cut(exchange, "\n<< ")
		if actual := PostRequest(t, url, request); !reflect.DeepEqual(decodeJSON[any](t, actual), decodeJSON[any](t, expected)) {
			t.Errorf("%s\n  actual %.600s\nexpected %.600s", path, actual, expected)
		}
	}
	t.Logf("ran %d cases", len(paths))
}

func decodeJSON[T any](t testing.TB, text string) (value T) {
	t.Helper()
	if err := json.Unmarshal([]byte(text), &value); err != nil {
		t.Fatalf("%v: %.200s", err, text)
	}
	return value
}
