package testgeth

import (
	"bytes"
	"encoding/json"
	"math/big"
	"os"
	"path/filepath"
	"testing"

	"github.com/ethereum/go-ethereum/consensus/beacon"
	"github.com/ethereum/go-ethereum/consensus/ethash"
	"github.com/ethereum/go-ethereum/consensus/misc/eip1559"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"
)

// InitPrunableNode returns a stopped node, and the path of its genesis file. Each of
// blocks 1 to BlockCount-1 has two transactions with one log each. The 90,000
// empty blocks that prune-history requires follow them.
func InitPrunableNode(t testing.TB) (node *Node, genesisPath string) {
	t.Helper()
	node = createNode(t)
	key, err := crypto.GenerateKey()
	requireNoError(t, err)
	// Without rewards and system calls, an empty block keeps its parent's state root.
	config := *params.AllEthashProtocolChanges
	config.TerminalTotalDifficulty = new(big.Int)
	genesis := &core.Genesis{Config: &config, GasLimit: params.GenesisGasLimit, Difficulty: new(big.Int), Alloc: types.GenesisAlloc{
		crypto.PubkeyToAddress(key.PublicKey): {Balance: big.NewInt(params.Ether)},
	}}
	emitEmptyLog, gasPrice := []byte{0x60, 0, 0x60, 0, 0xa0}, big.NewInt(2*params.GWei)
	_, blocks, _ := core.GenerateChainWithGenesis(genesis, beacon.New(ethash.NewFaker()), BlockCount-1, func(i int, block *core.BlockGen) {
		const gasLimit = 100_000
		nonce := uint64(2 * i)
		block.SetPoS()
		block.AddTx(types.MustSignNewTx(key, block.Signer(), &types.LegacyTx{Nonce: nonce, Gas: gasLimit, GasPrice: gasPrice, Data: emitEmptyLog}))
		block.AddTx(types.MustSignNewTx(key, block.Signer(), &types.DynamicFeeTx{Nonce: nonce + 1, Gas: gasLimit, GasFeeCap: gasPrice, Data: emitEmptyLog}))
	})
	var encodedChain bytes.Buffer
	for _, block := range blocks {
		requireNoError(t, block.EncodeRLP(&encodedChain))
	}
	head := blocks[len(blocks)-1]
	for range params.FullImmutabilityThreshold {
		head = types.NewBlock(&types.Header{
			ParentHash: head.Hash(), Root: head.Root(), Number: new(big.Int).SetUint64(head.NumberU64() + 1),
			GasLimit: head.GasLimit(), Time: head.Time() + 1, BaseFee: eip1559.CalcBaseFee(&config, head.Header()),
		}, nil, nil, nil)
		requireNoError(t, head.EncodeRLP(&encodedChain))
	}
	encodedGenesis, err := json.Marshal(genesis)
	requireNoError(t, err)
	genesisPath, chainPath := filepath.Join(t.TempDir(), "genesis.json"), filepath.Join(t.TempDir(), "chain.rlp")
	requireNoError(t, os.WriteFile(genesisPath, encodedGenesis, 0o600))
	requireNoError(t, os.WriteFile(chainPath, encodedChain.Bytes(), 0o600))
	node.RunCommand(t, "init", "--state.scheme", "hash", genesisPath)
	node.RunCommand(t, "import", "--nocompaction", chainPath)
	return node, genesisPath
}
