package record_test

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"slices"
	"testing"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/commitment/commitmenttest"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/record"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// FuzzDecode also requires that no mutation verifies with other canonical bytes.
func FuzzDecode(f *testing.F) {
	history := testmesh.NewLedger(f, commitmenttest.NewSigners(1), testmesh.LongLedgerSize, 2, 20)
	originals := map[content.ID][]byte{}
	for _, original := range append(history.Records, history.GetTile(0)) {
		originals[original.ID()] = original.Encode()
		f.Add(original.Encode())
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		decoded, err := record.Decode(encoded)
		if err != nil {
			return
		}
		testmesh.RequireEqual(t, "encoding", decoded.Encode(), encoded)
		if verified, _, err := decoded.Verify(history.State); err == nil {
			testmesh.RequireEqual(t, "verified record", verified.Encode(), originals[decoded.ID()])
		}
	})
}

func TestVerifyYieldsOnlyTheOriginal(t *testing.T) {
	for _, hashCount := range []int{2, commitment.TileSize, testmesh.LongLedgerSize} {
		history := testmesh.NewLedger(t, commitmenttest.NewSigners(1), hashCount, 2, 20)
		original := history.Records[1].Encode()
		verifyEncoded := func(encoded []byte) error {
			decoded, err := record.Decode(encoded)
			if err != nil {
				return err
			}
			verified, _, err := decoded.Verify(history.State)
			if err == nil {
				testmesh.RequireEqual(t, "verified record", verified.Encode(), original)
			}
			return err
		}
		const skippableZstdFrame = "\x50\x2a\x4d\x18\x03\x00\x00\x00pad"
		padded := *history.Records[1]
		bodyManifest, body := padded.SplitPayload(content.KindBody)
		_, receipts := padded.SplitPayload(content.KindReceipts)
		receipts = append(bytes.Clone(receipts), skippableZstdFrame...)
		padded.Payload = slices.Concat(bodyManifest, testmesh.EncodeWholeManifest(len(receipts), len(history.Blocks[1].Receipts)), body, receipts)
		testmesh.RequireNoError(t, verifyEncoded(padded.Encode()))
		for index := range original {
			mutated := bytes.Clone(original)
			mutated[index] ^= 1
			_ = verifyEncoded(mutated) // A recent block's proof is replaced, so it may verify.
			if verifyEncoded(original[:index]) == nil {
				t.Fatalf("the first %d of %d bytes verified", index, len(original))
			}
		}
	}
}

func TestCheckCommitmentSeparatesForgedFromUncommitted(t *testing.T) {
	history := testmesh.NewLedger(t, commitmenttest.NewSigners(1), testmesh.LongLedgerSize, 1, 20)
	other := testmesh.NewBlock(t, 0, 21)
	for name, test := range map[string]struct {
		checked       *record.Record
		isUncommitted bool
	}{
		"future block":   {record.FromBlock(testmesh.LongLedgerSize, other, nil), true},
		"replaced block": {record.FromBlock(testmesh.LongLedgerSize-1, other, nil), true},
		"future tile":    {record.FromTile(1000, history.Hashes[:commitment.TileSize]), true},
		"forged block":   {record.FromBlock(0, other, history.Records[0].TileProof), false},
		"forged tile":    {record.FromTile(1, history.Hashes[:commitment.TileSize]), false},
	} {
		if err := test.checked.CheckCommitment(history.State); err == nil || errors.Is(err, record.ErrUncommitted) != test.isUncommitted {
			t.Errorf("%s: error is %v, expected isUncommitted=%t", name, err, test.isUncommitted)
		}
	}
}

func TestConfirmationBindsEveryField(t *testing.T) {
	type statement struct {
		holder    wire.Contact
		networkID ledger.Hash
		wire.Challenge
		*wire.Confirmation
	}
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	for name, mutate := range map[string]func(*statement){
		"holder":      func(s *statement) { s.holder.PublicKey[0]++ },
		"network":     func(s *statement) { s.networkID[31]++ },
		"nonce":       func(s *statement) { s.Nonce[0]++ },
		"ID":          func(s *statement) { s.IDs[0][31]++ },
		"proof":       func(s *statement) { s.Proofs[0][0]++ },
		"proof count": func(s *statement) { s.Proofs = nil },
	} {
		s := &statement{holder: wire.Contact{PublicKey: [32]byte(key.Public().(ed25519.PublicKey))}, Challenge: wire.Challenge{IDs: []content.ID{{1}}}}
		s.Confirmation = record.SignConfirmation(key, s.networkID, wire.Status{}, &s.Challenge, [][]byte{{1}})
		testmesh.RequireNoError(t, record.VerifyConfirmation(s.holder, s.networkID, &s.Challenge, s.Confirmation))
		mutate(s)
		if err := record.VerifyConfirmation(s.holder, s.networkID, &s.Challenge, s.Confirmation); !errors.Is(err, record.ErrInvalidConfirmation) {
			t.Errorf("changed %s: error is %v, expected ErrInvalidConfirmation", name, err)
		}
	}
}
