package client_test

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/commitment/commitmenttest"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
	"github.com/nuvola-mesh/nuvola/network"
)

// A refused file stays unchanged. An accepted one is rewritten in a form that
// the next client accepts and rewrites identically.
func FuzzStateFile(f *testing.F) {
	signers := commitmenttest.NewSigners(1)
	config := signers.Network
	config.Bootnodes = make([]network.Bootnode, 1)
	key := strings.Repeat("ab", 32)
	for _, contacts := range []string{`null`, `[null]`, `[""]`, `[1]`, `["KEY@127.0.0.1:9000","KEY@[::1]:1"]`, `["KEY@0.0.0.0:0"]`, `[]} {`} {
		f.Add(fmt.Appendf(nil, `{"version":1,"network_id":"%v","contacts":%s}`, config.ID, strings.ReplaceAll(contacts, "KEY", key)))
	}
	lease := base64.StdEncoding.EncodeToString(signers.Rotate(2).Network.Lease.Encode())
	f.Add(fmt.Appendf(nil, `{"version":2,"network_id":"%v","signer_lease":%q}`, config.ID, lease))
	for _, text := range []string{``, `null`, `{}`, `{"version":1`, `{"wallet":"seed"}`} {
		f.Add([]byte(text))
	}
	f.Fuzz(func(t *testing.T, original []byte) {
		path := filepath.Join(t.TempDir(), "state")
		testmesh.RequireNoError(t, os.WriteFile(path, original, 0o600))
		reopenFile := func() ([]byte, error) {
			opened, openErr := client.New(config, client.Options{StateFile: path})
			if openErr == nil {
				testmesh.RequireNoError(t, opened.Close())
			}
			stored, err := os.ReadFile(path)
			testmesh.RequireNoError(t, err)
			return stored, openErr
		}
		first, err := reopenFile()
		if err != nil {
			if !bytes.Equal(first, original) || !strings.Contains(err.Error(), path) {
				t.Fatalf("got content %q and error %q, expected the original content and an error that names the file", first, err)
			}
			return
		}
		if second, err := reopenFile(); err != nil || !bytes.Equal(second, first) {
			t.Fatalf("got %q and error %v after reopening, expected %q", second, err, first)
		}
	})
}
