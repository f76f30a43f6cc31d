// Package testfixture gives tests the public data in the directory
// shared/testdata beside the repository. Tests that use it skip when that
// directory is absent, or fail if the environment variable CI is "true".
package testfixture

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"go.yaml.in/yaml/v3"

	"github.com/nuvola-mesh/nuvola/ledger"
)

// packageDirectory is the directory of the package under test. It is read at
// initialization because a test can change the working directory.
var packageDirectory, errPackageDirectory = os.Getwd()

// GetPath returns the absolute path of a file or directory in the test data.
func GetPath(t testing.TB, elements ...string) string {
	t.Helper()
	root := filepath.Join(findModuleRoot(t), "..", "shared", "testdata")
	if _, err := os.Stat(root); err != nil {
		if os.Getenv("CI") == "true" {
			t.Fatalf("CI=true requires the public test data: %v", err)
		}
		t.Skipf("public test data is absent: %v", err)
	}
	return filepath.Join(root, filepath.Join(elements...))
}

// ReadFile returns the content of a file in the test data.
func ReadFile(t testing.TB, elements ...string) []byte {
	t.Helper()
	data, err := os.ReadFile(GetPath(t, elements...))
	if err != nil {
		t.Fatal(err)
	}
	return data
}

// LoadMainnetBlocks returns six mainnet blocks, London to Prague, in ascending
// order of block number.
func LoadMainnetBlocks(t testing.TB) []ledger.Block {
	t.Helper()
	var blocks []ledger.Block
	for _, number := range []string{"14764013", "15537393", "15537394", "17034870", "19426587", "22431084"} {
		var fields struct{ Header, Body, Receipts hexutil.Bytes }
		if err := yaml.Unmarshal(ReadFile(t, "blocks", number+".yaml"), &fields); err != nil {
			t.Fatalf("parse block %s: %v", number, err)
		}
		blocks = append(blocks, ledger.Block{Header: fields.Header, Body: fields.Body, Receipts: fields.Receipts})
	}
	return blocks
}

func findModuleRoot(t testing.TB) string {
	t.Helper()
	if errPackageDirectory != nil {
		t.Fatal(errPackageDirectory)
	}
	for directory := packageDirectory; ; directory = filepath.Dir(directory) {
		if _, err := os.Stat(filepath.Join(directory, "go.mod")); err == nil {
			return directory
		}
		if directory == filepath.Dir(directory) {
			t.Fatalf("no go.mod in or above %s", packageDirectory)
		}
	}
}
