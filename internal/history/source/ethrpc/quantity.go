package ethrpc

import (
	"bytes"
	"fmt"
	"io"
	"math/big"

	"github.com/ethereum/go-ethereum/rlp"
)

// maxQuantityDigits holds 256 bits.
const maxQuantityDigits = 64

// quantity is a hexadecimal integer. Unlike hexutil.Big it accepts leading
// zeros, with which some clients pad signatures.
type quantity struct{ value big.Int }

func (q *quantity) UnmarshalText(text []byte) error {
	if digits, hasPrefix := bytes.CutPrefix(text, []byte("0x")); hasPrefix && len(digits) <= maxQuantityDigits {
		if _, isValid := q.value.SetString("0"+string(digits), 16); isValid {
			return nil
		}
	}
	return fmt.Errorf("quantity is %.80q, expected 0x and at most %d hexadecimal digits", text, maxQuantityDigits)
}

func (q *quantity) EncodeRLP(output io.Writer) error { return rlp.Encode(output, &q.value) }
