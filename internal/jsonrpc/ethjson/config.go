package ethjson

import (
	"encoding/json"
	"errors"
	"fmt"
	"math/big"
	"os"
	"strings"

	"github.com/ethereum/go-ethereum/params"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/nuvola-mesh/nuvola/ledger"
)

// builtInConfigs maps the genesis hash of each public chain to its config.
var builtInConfigs = map[ledger.Hash]*params.ChainConfig{
	params.MainnetGenesisHash: params.MainnetChainConfig,
	params.SepoliaGenesisHash: params.SepoliaChainConfig,
	params.HoodiGenesisHash:   params.HoodiChainConfig,
}

// FindChainConfig returns the built-in config of the chain with that genesis
// hash, or nil.
func FindChainConfig(genesisHash ledger.Hash) *params.ChainConfig {
	return builtInConfigs[genesisHash]
}

// FindGenesisHash returns the genesis hash of the public chain with chainID.
func FindGenesisHash(chainID *big.Int) (genesisHash ledger.Hash, isPublic bool) {
	for hash, config := range builtInConfigs {
		if config.ChainID.Cmp(chainID) == 0 {
			return hash, true
		}
	}
	return ledger.Hash{}, false
}

func findConfigByChainID(chainID *big.Int) *params.ChainConfig {
	genesisHash, _ := FindGenesisHash(chainID)
	return FindChainConfig(genesisHash)
}

// LoadChainConfig returns the built-in config "mainnet", "sepolia" or "hoodi",
// or reads the file at any other nameOrPath with ParseChainConfig.
func LoadChainConfig(nameOrPath string) (*params.ChainConfig, error) {
	for _, config := range builtInConfigs {
		if strings.EqualFold(strings.TrimSpace(nameOrPath), params.NetworkNames[config.ChainID.String()]) {
			return config, nil
		}
	}
	data, err := os.ReadFile(nameOrPath)
	if err != nil {
		return nil, fmt.Errorf("read chain config: %w", err)
	}
	if len(data) == 0 {
		return nil, fmt.Errorf("%s: the chain config file is empty", nameOrPath)
	}
	config, err := ParseChainConfig(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", nameOrPath, err)
	}
	return config, nil
}

// ParseChainConfig parses a geth genesis file, or its "config" object alone.
// Empty data, as in a network file without a chain config, gives nil.
func ParseChainConfig(data []byte) (*params.ChainConfig, error) {
	if len(data) == 0 {
		return nil, nil
	}
	config, err := decodeChainConfig(data)
	if err != nil {
		return nil, fmt.Errorf("invalid chain config: %w", err)
	}
	return config, nil
}

func decodeChainConfig(data []byte) (*params.ChainConfig, error) {
	data, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), data)
	if err != nil {
		return nil, err
	}
	var genesis struct {
		Config json.RawMessage `json:"config"`
	}
	if err := json.Unmarshal(data, &genesis); err != nil {
		return nil, err
	}
	if genesis.Config != nil {
		data = genesis.Config
	}
	config := new(params.ChainConfig)
	if err := json.Unmarshal(data, config); err != nil {
		return nil, err
	}
	if config.ChainID == nil || config.ChainID.Sign() <= 0 {
		return nil, errors.New(`expected a positive "chainId" at the top level or inside "config"`)
	}
	return config, config.CheckConfigForkOrder()
}
