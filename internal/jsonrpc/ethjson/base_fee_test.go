package ethjson

import (
	"math"
	"math/big"
	"math/rand/v2"
	"testing"

	"github.com/ethereum/go-ethereum/consensus/misc/eip1559"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"
)

func TestNextBaseFeeMatchesGoEthereum(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	config := &params.ChainConfig{LondonBlock: new(big.Int)}
	drawInteger := func() uint64 { return random.Uint64() >> random.IntN(65) }
	for range 5000 {
		limit := max(drawInteger(), params.MinGasLimit)
		baseFee := new(big.Int).SetUint64(drawInteger())
		for _, used := range []uint64{0, limit/2 - 1, limit / 2, limit/2 + 1, random.Uint64N(limit), math.MaxUint64} {
			header := &types.Header{Number: new(big.Int), GasLimit: limit, GasUsed: used, BaseFee: baseFee}
			if next, expected := computeNextBaseFee(header), eip1559.CalcBaseFee(config, header); next.Cmp(expected) != 0 {
				t.Fatalf("got %v after base fee %v and %d of %d gas, expected %v", next, baseFee, used, limit, expected)
			}
		}
	}
}
