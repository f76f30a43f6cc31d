package network

import (
	"encoding/hex"
	"encoding/json"
	"fmt"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/internal/base/atomicfile"
)

// RotationFile is a rotation that is passed between signers to collect their signatures.
type RotationFile struct {
	NetworkID commitment.Hash
	// Earlier lets a signer with an old network file find the set that Rotation retires.
	Earlier  []*commitment.Rotation
	Rotation *commitment.Rotation
	// KeyProofs are those of the successor's members. They are not part of the published rotation.
	KeyProofs []commitment.Signature
	// Lease names the successor, and collects the signatures of the root keys. It may be nil.
	Lease *commitment.Lease
}

// rotationDocument is the JSON form of a RotationFile.
type rotationDocument struct {
	Version          int                 `json:"version"`
	NetworkID        string              `json:"network_id"`
	EarlierRotations []string            `json:"earlier_rotations,omitempty"`
	RetiredSetID     string              `json:"retired_set_id"`
	Threshold        int                 `json:"threshold"`
	Keys             []string            `json:"keys"`
	SignerURLs       []string            `json:"signer_urls"`
	Signatures       []signatureDocument `json:"signatures,omitempty"`
	KeyProofs        []signatureDocument `json:"key_proofs,omitempty"`
	Lease            string              `json:"lease,omitempty"`
}

type signatureDocument struct {
	SignerIndex uint8  `json:"signer_index"`
	Signature   string `json:"signature"`
}

// LoadRotationFile reads the file at path. Policy.CheckProposal verifies the result.
func LoadRotationFile(path string) (*RotationFile, error) {
	return loadFile("rotation file", path, parseRotationFile)
}

func parseRotationFile(data []byte) (file *RotationFile, err error) {
	var d rotationDocument
	if unknownFields, err := decodeDocument("rotation file", data, &d); err != nil {
		return nil, err
	} else if len(unknownFields) > 0 {
		return nil, fmt.Errorf("unknown field %.200q, which a signature would not cover", unknownFields[0])
	}
	rotation := new(commitment.Rotation)
	file = &RotationFile{Rotation: rotation}
	if file.NetworkID, err = ParseHex32(d.NetworkID); err != nil {
		return nil, fmt.Errorf("network_id: %w", err)
	}
	if rotation.RetiredID, err = ParseHex32(d.RetiredSetID); err != nil {
		return nil, fmt.Errorf("retired_set_id: %w", err)
	}
	if file.Earlier, err = parseList("earlier_rotations", d.EarlierRotations, parseRotation); err != nil {
		return nil, err
	}
	if rotation.Successor, err = parseSignerSet(signerSetDocument{Threshold: d.Threshold, Keys: d.Keys}); err != nil {
		return nil, err
	}
	if rotation.SignerURLs, err = parseList("signer_urls", d.SignerURLs, ParseURL); err != nil {
		return nil, err
	}
	if file.KeyProofs, err = parseList("key_proofs", d.KeyProofs, parseSignature); err != nil {
		return nil, err
	}
	if d.Lease != "" {
		if file.Lease, err = decodeLeaseText(d.Lease); err != nil {
			return nil, fmt.Errorf("lease: %w", err)
		}
	}
	rotation.Signatures, err = parseList("signatures", d.Signatures, parseSignature)
	return file, err
}

func parseSignature(document signatureDocument) (commitment.Signature, error) {
	signature := commitment.Signature{SignerIndex: document.SignerIndex}
	data, err := decodeHex(document.Signature)
	if copy(signature.Bytes[:], data); err != nil || len(data) != len(signature.Bytes) {
		return signature, fmt.Errorf("%.200q is not 128 hexadecimal digits", document.Signature)
	}
	return signature, nil
}

func formatSignatures(signatures []commitment.Signature) (documents []signatureDocument) {
	for _, signature := range signatures {
		documents = append(documents, signatureDocument{signature.SignerIndex, hex.EncodeToString(signature.Bytes[:])})
	}
	return documents
}

func parseRotation(text string) (*commitment.Rotation, error) {
	data, err := decodeHex(text)
	if err != nil {
		return nil, err
	}
	rotations, err := commitment.DecodeRotations(data)
	if err != nil {
		return nil, err
	}
	if len(rotations) != 1 {
		return nil, fmt.Errorf("the text encodes %d rotations, expected 1", len(rotations))
	}
	return rotations[0], nil
}

func formatRotations(rotations []*commitment.Rotation) (texts []string) {
	for _, rotation := range rotations {
		texts = append(texts, hex.EncodeToString(commitment.EncodeRotations(rotation)))
	}
	return texts
}

// appendRotation verifies the next element of signer_rotations.
func (c *Config) appendRotation(text string) (*commitment.Rotation, error) {
	rotation, err := parseRotation(text)
	if err != nil {
		return nil, err
	}
	if currentID := c.Policy().ComputeCurrentID(); rotation.RetiredID != currentID {
		return nil, fmt.Errorf("it retires signer set %v, but the preceding set is %v", rotation.RetiredID, currentID)
	}
	policy, err := c.Policy().Extend([]*commitment.Rotation{rotation})
	c.SignerRotations = policy.Rotations
	return rotation, err
}

// Save atomically replaces the file at path.
func (f *RotationFile) Save(path string) error {
	document := rotationDocument{
		Version: FormatVersion, NetworkID: hex.EncodeToString(f.NetworkID[:]), EarlierRotations: formatRotations(f.Earlier),
		RetiredSetID: hex.EncodeToString(f.Rotation.RetiredID[:]), Threshold: f.Rotation.Successor.Threshold,
		Keys: formatKeys(f.Rotation.Successor), SignerURLs: f.Rotation.SignerURLs,
		Signatures: formatSignatures(f.Rotation.Signatures), KeyProofs: formatSignatures(f.KeyProofs),
		Lease: hex.EncodeToString(f.Lease.Encode()),
	}
	return saveDocument(path, document)
}

func saveDocument(path string, document any) error {
	data, err := json.MarshalIndent(document, "", "  ")
	if err != nil {
		return err
	}
	return atomicfile.WriteTarget(path, append(data, '\n'), 0o644)
}
