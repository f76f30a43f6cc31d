package content_test

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"flag"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/ledger"
	"github.com/nuvola-mesh/nuvola/network"
)

// vectorsPath holds the vectors that this package and sdk/js both run.
const vectorsPath = "testdata/vectors.json"

var shouldUpdate = flag.Bool("update", false, "regenerate the vectors in testdata")

type vectorFile struct {
	Network json.RawMessage    `json:"network"`
	Vectors map[string]*vector `json:"vectors"`
}

// vector is one request and reply. Its anchor is the network's signers, unless
// TrustedHash or PinnedRoot is set.
type vector struct {
	Kind        string       `json:"kind"`
	Reference   string       `json:"reference"`
	TrustedHash *ledger.Hash `json:"trusted_hash,omitempty"`
	PinnedRoot  *pinnedRoot  `json:"pinned_root,omitempty"`
	// Either Expected is the result, or Error is part of the error message.
	Expected *pieceSummary `json:"expected,omitempty"`
	Error    string        `json:"error,omitempty"`
	// IsForged is true if the error proves that the sender forged the reply.
	IsForged bool   `json:"is_forged,omitempty"`
	Reply    []byte `json:"reply"`
}

type pinnedRoot struct {
	Size uint64      `json:"size"`
	Root ledger.Hash `json:"root"`
	// After names the vector that the same anchor verifies first.
	After string `json:"after,omitempty"`
}

type pieceSummary struct {
	Number    uint64      `json:"number"`
	Hash      ledger.Hash `json:"hash"`
	Finalized bool        `json:"finalized"`
	// Digest is SHA-256 of the header, body and receipts that the piece has.
	Digest ledger.Hash `json:"digest"`
}

func summarizePiece(piece *content.Piece) pieceSummary {
	return pieceSummary{piece.Number, piece.Hash, piece.Finalized, sha256.Sum256(slices.Concat(piece.Header, piece.Body, piece.Receipts))}
}

func loadVectors(t testing.TB) (map[string]*vector, *network.Config) {
	data, err := os.ReadFile(vectorsPath)
	requireNoError(t, err)
	var file vectorFile
	requireNoError(t, json.Unmarshal(data, &file))
	config, err := network.Parse(file.Network)
	requireNoError(t, err)
	return file.Vectors, config
}

func (v *vector) parseKey(t testing.TB) content.Key {
	kind, err := content.ParseKind(v.Kind)
	requireNoError(t, err)
	reference, err := content.ParseReference(v.Reference)
	requireNoError(t, err)
	return content.Key{Kind: kind, Reference: reference}
}

func updateVectors(t *testing.T, path string, generated any) {
	if *shouldUpdate {
		data, err := json.MarshalIndent(generated, "", " ")
		requireNoError(t, err)
		requireNoError(t, os.WriteFile(path, append(data, '\n'), 0o644))
	}
}

func TestVectors(t *testing.T) {
	generated := generateVectors(t)
	updateVectors(t, vectorsPath, generated)
	stored, config := loadVectors(t)
	// The bytes are not compared, because they depend on the compressor's version.
	if !slices.Equal(slices.Sorted(maps.Keys(stored)), slices.Sorted(maps.Keys(generated.Vectors))) {
		t.Errorf("%s is outdated: run go test ./content -run TestVectors -update", vectorsPath)
	}
	t.Run("stored", func(t *testing.T) { runVectors(t, stored, config) })
	t.Run("generated", func(t *testing.T) { runVectors(t, generated.Vectors, config) })
}

func runVectors(t *testing.T, vectors map[string]*vector, config *network.Config) {
	signerAnchor := content.TrustSigners(config.Policy()) // Shared, so that its cache is tested too.
	for _, name := range slices.Sorted(maps.Keys(vectors)) {
		v, anchor := vectors[name], signerAnchor
		if v.TrustedHash != nil {
			anchor = content.TrustHash(*v.TrustedHash)
		}
		if v.PinnedRoot != nil {
			anchor = content.TrustRoot(v.PinnedRoot.Size, v.PinnedRoot.Root)
			if first := vectors[v.PinnedRoot.After]; first != nil {
				_, err := verifyEncoded(anchor, first.parseKey(t), first.Reply)
				requireNoError(t, err)
			}
		}
		switch piece, err := verifyEncoded(anchor, v.parseKey(t), v.Reply); {
		case v.Expected == nil:
			if err == nil || !strings.Contains(err.Error(), v.Error) || errors.Is(err, content.ErrForged) != v.IsForged {
				t.Errorf("%s: got error %v, expected %q with IsForged=%t", name, err, v.Error, v.IsForged)
			}
		case err != nil:
			t.Errorf("%s: %v", name, err)
		case summarizePiece(piece) != *v.Expected:
			t.Errorf("%s: got %+v, expected %+v", name, summarizePiece(piece), *v.Expected)
		}
	}
}
