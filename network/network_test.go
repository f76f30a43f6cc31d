package network_test

import (
	"errors"
	"net/netip"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"github.com/nuvola-mesh/nuvola/network"
)

var (
	firstKey, secondKey = strings.Repeat("a1", 32), strings.Repeat("b2", 32)
	sampleFile          = `{
  "version": 1,
  "network_id": "` + strings.Repeat("c3", 32) + `",
  "signer_sets": [{"from_size": 0, "threshold": 2, "keys": ["` + firstKey + `", "` + secondKey + `"]}],
  "signer_urls": ["http://signer.example:8700"],
  "bootnodes": ["` + firstKey + `@192.0.2.1:9000", "` + secondKey + `@[2001:db8::1]:9000"],
  "entry_urls": ["https://entry.example/Mesh"],
  "block_count_hint": 5000,
  "target_copies": 12,
  "subnet_limits": {"per_subnet": 3},
  "chain_config": {
    "chainId": 1, "terminalTotalDifficulty": 58750000000000000000000
  }
}`
)

func parseText(t *testing.T, text string) *network.Config {
	t.Helper()
	config, err := network.Parse([]byte(text))
	if err != nil {
		t.Fatal(err)
	}
	return config
}

func editSample(replacements ...string) string {
	return strings.NewReplacer(replacements...).Replace(sampleFile)
}

func TestParseReadsEveryField(t *testing.T) {
	config := parseText(t, sampleFile)
	actual := []any{config.ID[0], config.SignerSets[0].Threshold, config.SignerSets[0].Keys[1][0], config.SignerURLs[0], config.Bootnodes[1].Address,
		config.EntryURLs[0], config.BlockCountHint, config.TargetCopies, config.SubnetLimits, string(config.ChainConfig)}
	expected := []any{byte(0xc3), 2, byte(0xb2), "http://signer.example:8700", netip.MustParseAddrPort("[2001:db8::1]:9000"),
		"https://entry.example/Mesh", uint64(5000), 12, network.SubnetLimits{PerAddress: 1, PerSubnet: 3},
		`{"chainId":1,"terminalTotalDifficulty":58750000000000000000000}`}
	if !reflect.DeepEqual(actual, expected) {
		t.Errorf("fields are %v, expected %v", actual, expected)
	}
}

func TestParseNormalizesEditedFiles(t *testing.T) {
	utf16Text, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(sampleFile)
	for name, text := range map[string]string{
		"BOM":          "\ufeff" + sampleFile,
		"UTF-16":       utf16Text,
		"CRLF":         editSample("\n", "\r\n"),
		"key spelling": editSample(firstKey, " 0X"+strings.ToUpper(firstKey)+" "),
		"field case":   editSample("network_id", "Network_ID"),
		"URL spelling": editSample("http://signer.example:8700", " HTTP://Signer.Example:8700/ "),
		"mapped IPv4":  editSample("192.0.2.1", " [::ffff:192.0.2.1]"),
	} {
		if !reflect.DeepEqual(parseText(t, text), parseText(t, sampleFile)) {
			t.Errorf("%s: configuration differs from that of the clean file", name)
		}
	}
}

func TestParseErrorsNameTheCause(t *testing.T) {
	for expected, text := range map[string]string{
		"exceeds the limit":                     sampleFile + strings.Repeat(" ", network.MaxFileSize),
		"line 1: invalid JSON":                  "",
		"line 14: invalid JSON":                 sampleFile + "{}",
		"found array, expected an object":       "[]",
		`"version" is missing`:                  `{"rpc_url": ""}`,
		"version is 2":                          editSample(`"version": 1`, `"new_field": 1, "version": 2`),
		`unknown field "boot_nodes"`:            editSample("bootnodes", "boot_nodes"),
		`line 7: duplicate field "Signer_URLs"`: editSample("entry_urls", "Signer_URLs"),
		"line 8: block_count_hint: found":       editSample("5000,", `"5000",`),
		`network_id: "zz`:                       editSample("c3", "zz"),
		`signer_sets[0]: keys[1]: "abcd"`:       editSample(secondKey, "abcd"),
		"key 1 duplicates key 0":                editSample(secondKey, firstKey),
		"threshold is 3":                        editSample(`"threshold": 2`, `"threshold": 3`),
		"threshold is 0":                        editSample(`"threshold": 2,`, ""),
		"signer set 1: starts at size 0":        editSample("]}]", `]}, {"threshold": 1, "keys": ["`+firstKey+`"]}]`),
		`bootnodes[0]: bootnode address "host`:  editSample("192.0.2.1", "host.example"),
		"unicast":                               editSample("192.0.2.1", "0.0.0.0"),
		"signer_urls[0]":                        editSample("http://", ""),
		"must not have credentials":             editSample("https://", "https://user:password@"),
		"target_copies is 7":                    editSample(": 12", ": 7"),
		"per_subnet is 0":                       editSample(": 3}", ": 0}"),
	} {
		if _, err := network.Parse([]byte(text)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected one that contains %q", err, expected)
		}
	}
}

func TestSaveKeepsFileWhenConfigIsInvalid(t *testing.T) {
	path, config := filepath.Join(t.TempDir(), "network.json"), parseText(t, sampleFile)
	if err := config.Save(path); err != nil {
		t.Fatal(err)
	}
	if new(network.Config).Save(path) == nil {
		t.Error("Save accepted a configuration without signers")
	}
	if loaded, err := network.Load(path); !reflect.DeepEqual(loaded, config) {
		t.Errorf("Load = %+v, %v, expected %+v", loaded, err, config)
	}
}

func TestDocumentedExampleParses(t *testing.T) {
	page, err := os.ReadFile("../docs/network-file.md")
	if err != nil {
		t.Fatal(err)
	}
	_, example, _ := strings.Cut(string(page), "```json")
	example, _, _ = strings.Cut(example, "```")
	if keyCount := len(parseText(t, example).SignerSets[0].Keys); keyCount != 4 {
		t.Errorf("example has %d keys, expected 4", keyCount)
	}
}

func TestComputeTargetCopies(t *testing.T) {
	for blockCount, expected := range map[uint64]int{0: 16, 2_300_000: 16, 2_400_000: 17, 21_000_000: 18} {
		if actual := new(network.Config).ComputeTargetCopies(blockCount); actual != expected {
			t.Errorf("%d blocks: target is %d, expected %d", blockCount, actual, expected)
		}
	}
	if actual := parseText(t, sampleFile).ComputeTargetCopies(21_000_000); actual != 12 {
		t.Errorf("explicit target is %d, expected 12", actual)
	}
}

func FuzzParse(f *testing.F) {
	f.Add([]byte(sampleFile))
	f.Fuzz(func(t *testing.T, data []byte) {
		config, err := network.Parse(data)
		if err != nil {
			return
		}
		encoded, err := config.Encode()
		if err != nil && strings.Contains(err.Error(), "would drop the unknown field") {
			return
		}
		if err != nil {
			t.Fatal(err)
		}
		reparsed := parseText(t, string(encoded))
		reparsed.ChainConfig = config.ChainConfig // Encode may escape characters in its strings.
		if !reflect.DeepEqual(reparsed, config) {
			t.Fatalf("round trip gives %+v, expected %+v", reparsed, config)
		}
	})
}

func TestSaveUpdatesTargetOfSymbolicLink(t *testing.T) {
	target, link, config := filepath.Join(t.TempDir(), "shipped.json"), filepath.Join(t.TempDir(), "network.json"), parseText(t, sampleFile)
	if err := errors.Join(config.Save(target), os.Symlink(target, link)); err != nil {
		t.Fatal(err)
	}
	config.Bootnodes = nil
	if err := config.Save(link); err != nil {
		t.Fatal(err)
	}
	if loaded, err := network.Load(target); err != nil || len(loaded.Bootnodes) != 0 {
		t.Errorf("the target is %+v with error %v, expected no bootnodes", loaded, err)
	}
}
