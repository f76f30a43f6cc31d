package network

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"os"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/internal/base/atomicfile"
)

const (
	// FormatVersion is the value of the file's "version" field.
	FormatVersion = 1
	// MaxFileSize admits thousands of bootnodes, and rejects an unrelated large
	// file before it is parsed.
	MaxFileSize = 1 << 20
	// MaxSeedCount bounds the DNS queries of a new client, which resolves all seeds at once.
	MaxSeedCount = 32
	// MaxStableNodeCount bounds the requests of a program that tries all stable nodes at once.
	MaxStableNodeCount = 64
)

// document is the JSON form of a Config.
type document struct {
	Version          int                 `json:"version"`
	NetworkID        string              `json:"network_id"`
	SignerSets       []signerSetDocument `json:"signer_sets"`
	SignerRotations  []string            `json:"signer_rotations,omitempty"`
	RootKeys         *rootKeysDocument   `json:"root_keys,omitempty"`
	Lease            string              `json:"lease,omitempty"`
	SignerURLs       []string            `json:"signer_urls,omitempty"`
	Seeds            []string            `json:"seeds,omitempty"`
	Bootnodes        []string            `json:"bootnodes"`
	StableNodes      []string            `json:"stable_nodes,omitempty"`
	EntryURLs        []string            `json:"entry_urls,omitempty"`
	BlockCountHint   uint64              `json:"block_count_hint,omitempty"`
	NodeCount        int                 `json:"expected_node_count,omitempty"`
	KeyCount         int                 `json:"expected_key_count,omitempty"`
	TargetCopies     int                 `json:"target_copies,omitempty"`
	SubnetLimits     SubnetLimits        `json:"subnet_limits,omitzero"`
	TransactionIndex *TransactionIndex   `json:"transaction_index,omitempty"`
	ChainConfig      json.RawMessage     `json:"chain_config,omitempty"`
}

type signerSetDocument struct {
	FromSize  uint64   `json:"from_size"`
	Threshold int      `json:"threshold"`
	Keys      []string `json:"keys"`
}

// Load reads and validates the network file at path.
func Load(path string) (*Config, error) {
	return loadFile("network file", path, Parse)
}

func loadFile[Content any](fileKind, path string, parse func([]byte) (*Content, error)) (*Content, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", fileKind, err)
	}
	defer file.Close()
	data, err := io.ReadAll(io.LimitReader(file, MaxFileSize+1))
	if err != nil {
		return nil, fmt.Errorf("%s: %w", fileKind, err)
	}
	content, err := parse(data)
	if err != nil {
		return nil, fmt.Errorf("%s %s: %w", fileKind, path, err)
	}
	return content, nil
}

// Parse validates the content of a network file and applies defaults. It ignores
// unknown fields, unless one looks like a misspelling of an absent known field.
func Parse(data []byte) (*Config, error) {
	content := &document{SubnetLimits: GetDefaultSubnetLimits()}
	unknownFields, err := decodeDocument("network file", data, content)
	if err != nil {
		return nil, err
	}
	if err := content.checkRanges(); err != nil {
		return nil, err
	}
	return content.buildConfig(unknownFields)
}

func (d *document) checkRanges() error {
	switch {
	case d.BlockCountHint > commitment.MaxSize:
		return fmt.Errorf("block_count_hint is %d, expected at most %d", d.BlockCountHint, commitment.MaxSize)
	case d.TargetCopies != 0 && (d.TargetCopies < SavedCopies || d.TargetCopies > MaxTargetCopies):
		return fmt.Errorf("target_copies is %d, expected %d to %d, or 0 for automatic", d.TargetCopies, SavedCopies, MaxTargetCopies)
	case len(d.Seeds) > MaxSeedCount:
		return fmt.Errorf("seeds has %d elements, expected at most %d", len(d.Seeds), MaxSeedCount)
	case d.SubnetLimits.PerAddress < 1:
		return fmt.Errorf("subnet_limits.per_address is %d, expected at least 1", d.SubnetLimits.PerAddress)
	case d.SubnetLimits.PerSubnet < 1:
		return fmt.Errorf("subnet_limits.per_subnet is %d, expected at least 1", d.SubnetLimits.PerSubnet)
	}
	return cmp.Or(MeshSize{d.NodeCount, d.KeyCount}.checkFields(), d.TransactionIndex.checkFields())
}

func (d *document) buildConfig(unknownFields []string) (config *Config, err error) {
	config = &Config{BlockCountHint: d.BlockCountHint, TargetCopies: d.TargetCopies, SubnetLimits: d.SubnetLimits, unknownFields: unknownFields}
	config.TransactionIndex = d.TransactionIndex
	config.ExpectedSize = MeshSize{d.NodeCount, d.KeyCount}
	if config.ID, err = ParseHex32(d.NetworkID); err != nil {
		return nil, fmt.Errorf("network_id: %w", err)
	}
	if config.SignerSets, err = parseList("signer_sets", d.SignerSets, parseSignerSet); err != nil {
		return nil, err
	}
	if err = config.Policy().Validate(); err != nil {
		return nil, fmt.Errorf("signer_sets: %w", err)
	}
	if _, err = parseList("signer_rotations", d.SignerRotations, config.appendRotation); err != nil {
		return nil, err
	}
	if err = config.parseLease(d.RootKeys, d.Lease); err != nil {
		return nil, err
	}
	if config.SignerURLs, err = parseList("signer_urls", d.SignerURLs, ParseURL); err != nil {
		return nil, err
	}
	if config.Seeds, err = parseList("seeds", d.Seeds, ParseSeed); err != nil {
		return nil, err
	}
	if config.Bootnodes, err = parseList("bootnodes", d.Bootnodes, ParseBootnode); err != nil {
		return nil, err
	}
	if count := len(d.StableNodes); count > MaxStableNodeCount {
		return nil, fmt.Errorf("stable_nodes has %d entries, but the limit is %d", count, MaxStableNodeCount)
	}
	if config.StableNodes, err = parseList("stable_nodes", d.StableNodes, ParseBootnode); err != nil {
		return nil, err
	}
	if config.EntryURLs, err = parseList("entry_urls", d.EntryURLs, ParseURL); err != nil {
		return nil, err
	}
	if config.ChainConfig, err = parseChainConfig(d.ChainConfig); err != nil {
		return nil, err
	}
	return config, nil
}

func parseSignerSet(set signerSetDocument) (commitment.SignerSet, error) {
	if set.FromSize > commitment.MaxSize {
		return commitment.SignerSet{}, fmt.Errorf("from_size is %d, expected at most %d", set.FromSize, commitment.MaxSize)
	}
	keys, err := parseList("keys", set.Keys, parsePublicKey)
	return commitment.SignerSet{FromSize: set.FromSize, Threshold: set.Threshold, Keys: keys}, err
}

func formatKeys(set commitment.SignerSet) (texts []string) {
	for _, key := range set.Keys {
		texts = append(texts, hex.EncodeToString(key))
	}
	return texts
}

// parseChainConfig removes white space, so that the result does not depend on the
// file's formatting.
func parseChainConfig(value json.RawMessage) (json.RawMessage, error) {
	if len(value) == 0 || string(value) == "null" {
		return nil, nil
	}
	if value[0] != '{' {
		return nil, fmt.Errorf("chain_config is %.200q, expected an object", value)
	}
	var compact bytes.Buffer
	err := json.Compact(&compact, value)
	return compact.Bytes(), err
}

// Encode returns the content of the network file. It fails if Parse would reject
// that content, or if it would lack a field that Parse ignored.
func (c *Config) Encode() ([]byte, error) {
	if len(c.unknownFields) > 0 {
		return nil, fmt.Errorf("rewriting the file would drop the unknown field %.200q: upgrade this program, or remove the field", c.unknownFields[0])
	}
	content := document{
		Version: FormatVersion, NetworkID: hex.EncodeToString(c.ID[:]), SignerRotations: formatRotations(c.SignerRotations),
		SignerURLs: c.SignerURLs, Bootnodes: []string{}, EntryURLs: c.EntryURLs,
		BlockCountHint: c.BlockCountHint, TargetCopies: c.TargetCopies,
		NodeCount: c.ExpectedSize.NodeCount, KeyCount: c.ExpectedSize.KeyCount,
		SubnetLimits: c.SubnetLimits, ChainConfig: c.ChainConfig, TransactionIndex: c.TransactionIndex,
	}
	if c.Lease != nil {
		content.RootKeys = &rootKeysDocument{Threshold: c.Roots.Threshold, Keys: formatKeys(c.Roots)}
		content.Lease = hex.EncodeToString(c.Lease.Encode())
	}
	for _, set := range c.SignerSets {
		content.SignerSets = append(content.SignerSets, signerSetDocument{set.FromSize, set.Threshold, formatKeys(set)})
	}
	for _, seed := range c.Seeds {
		content.Seeds = append(content.Seeds, seed.String())
	}
	for _, bootnode := range c.Bootnodes {
		content.Bootnodes = append(content.Bootnodes, bootnode.String())
	}
	for _, stable := range c.StableNodes {
		content.StableNodes = append(content.StableNodes, stable.String())
	}
	data, err := json.MarshalIndent(content, "", "  ")
	if err != nil {
		return nil, err
	}
	data = append(data, '\n')
	if _, err := Parse(data); err != nil {
		return nil, err
	}
	return data, nil
}

// Save validates the configuration and atomically replaces the file at path.
func (c *Config) Save(path string) error {
	data, err := c.Encode()
	if err != nil {
		return fmt.Errorf("network file %s: %w", path, err)
	}
	return atomicfile.WriteTarget(path, data, 0o644)
}
