package sourceconfig

import (
	"encoding/json"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"github.com/spf13/pflag"

	"github.com/nuvola-mesh/nuvola/internal/testutil/testfixture"
)

func parseArguments(t *testing.T, arguments ...string) Config {
	t.Helper()
	var config Config
	flags := pflag.NewFlagSet("", pflag.ContinueOnError)
	config.AddFlags(flags)
	if err := flags.Parse(arguments); err != nil {
		t.Fatal(err)
	}
	return config
}

func TestArgumentsAndJSONRoundTrip(t *testing.T) {
	for _, arguments := range []string{
		"--blocks 0 --block-interval 0",
		"--blocks 7 --seed 0 --block-size 1.5KiB --live-block-size 1.1MB --block-interval 250ms --finality-depth 75 --start-time 2026-01-02T03:04:05.678Z --hash-cache /a",
		"--blocks 7 --transfers --empty-blocks 9 --fast-offset 12 --fast-blocks 30 --fast-interval 400ms",
		"--source era:/archives --blocks 100",
		"--source rpc:@/url --confirmations 0",
	} {
		expected := parseArguments(t, strings.Fields(arguments)...)
		if actual := parseArguments(t, expected.FormatArguments()...); !reflect.DeepEqual(actual, expected) {
			t.Errorf("arguments: got %+v, expected %+v", actual, expected)
		}
		var actual Config
		data, _ := json.Marshal(expected)
		if err := json.Unmarshal(data, &actual); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Errorf("JSON: got %+v, %v; expected %+v", actual, err, expected)
		}
	}
}

func TestInvalidSpecIsRefusedWithoutItsCredentials(t *testing.T) {
	for _, spec := range []string{"https://user:secret@host/secret", "node.example.com/v3/secret", "era", "era:", "rpc: ", "synthetic:secret"} {
		if err := (Config{Spec: spec}).Validate(); err == nil || strings.Contains(err.Error(), "secret") {
			t.Errorf("%q: got error %v", spec, err)
		}
	}
}

func TestMakeShareableMovesURLToPrivateFile(t *testing.T) {
	const url = "http://user:secret@127.0.0.1:1/key"
	path := filepath.Join(t.TempDir(), "url")
	shared, err := Config{Spec: " RPC: " + url}.MakeShareable(path)
	if err != nil || shared.Spec != "rpc:@"+path {
		t.Fatalf("got %q, %v", shared.Spec, err)
	}
	if again, err := shared.MakeShareable(path); err != nil || again != shared {
		t.Errorf("second call: got %q, %v", again.Spec, err)
	}
	data, _ := os.ReadFile(path)
	if info, err := os.Stat(path); err != nil || info.Mode().Perm() != 0o600 || string(data) != url+"\n" {
		t.Errorf("got content %q, info %v, error %v", data, info, err)
	}
}

func TestCheckSameLedgerNamesChangedFlag(t *testing.T) {
	original := parseArguments(t)
	for _, change := range [][]string{{"--seed", "2"}, {"--blocks", "2"}, {"--block-interval", "0"}, {"--source", "era:x"}} {
		if err := parseArguments(t, change...).CheckSameLedger(original); err == nil || !strings.HasPrefix(err.Error(), change[0]+" ") {
			t.Errorf("%v: got error %v", change, err)
		}
	}
	if err := parseArguments(t, "--block-size", "75 KB").CheckSameLedger(original); err != nil {
		t.Error(err)
	}
}

func TestBlocksFlagLimitsArchiveOnlyIfGiven(t *testing.T) {
	spec := "era:" + testfixture.GetPath(t, "era1")
	for expected, arguments := range map[uint64][]string{16384: {"--source", spec}, 100: {"--source", spec, "--blocks", "100"}} {
		opened, err := parseArguments(t, arguments...).Open(t.Context())
		if err != nil {
			t.Fatal(err)
		}
		defer opened.Close()
		if extent, err := opened.GetExtent(t.Context()); err != nil || extent.BlockCount != expected || extent.FinalCount != expected {
			t.Errorf("got %+v, %v; expected %d blocks", extent, err, expected)
		}
	}
}
