package network_test

import (
	"os"
	"path/filepath"
	"reflect"
	"testing"

	"github.com/nuvola-mesh/nuvola/commitment/commitmenttest"
	"github.com/nuvola-mesh/nuvola/network"
)

// An accepted file is saved without loss.
func FuzzRotationFile(f *testing.F) {
	config, path := commitmenttest.NewSigners(1).Rotate(2).Rotate(3).Network, filepath.Join(f.TempDir(), "rotation.json")
	sample := network.RotationFile{NetworkID: config.ID, Earlier: config.SignerRotations[:1], Rotation: config.SignerRotations[1]}
	if err := sample.Save(path); err != nil {
		f.Fatal(err)
	}
	if loaded, err := network.LoadRotationFile(path); !reflect.DeepEqual(loaded, &sample) {
		f.Fatalf("the sample loads as %+v with error %v", loaded, err)
	}
	encoded, _ := os.ReadFile(path)
	f.Add(encoded)
	f.Fuzz(func(t *testing.T, data []byte) {
		if err := os.WriteFile(path, data, 0o600); err != nil {
			t.Fatal(err)
		}
		if first, err := network.LoadRotationFile(path); err == nil && first.Save(path) == nil {
			if second, err := network.LoadRotationFile(path); !reflect.DeepEqual(first, second) {
				t.Errorf("the saved file loads as %+v with error %v, expected %+v", second, err, first)
			}
		}
	})
}
