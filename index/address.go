package index

import (
	"fmt"
	"strings"

	"github.com/ethereum/go-ethereum/common"
)

// ParseAddress parses 40 hexadecimal digits, with or without 0x. Digits in mixed case need the checksum of EIP-55,
// because the history of a mistyped address is empty.
func ParseAddress(text string) (common.Address, error) {
	if text = strings.TrimSpace(text); !common.IsHexAddress(text) {
		return common.Address{}, fmt.Errorf("address is %.80q, expected 0x and 40 hexadecimal digits", text)
	}
	address := common.HexToAddress(text)
	digits := text[len(text)-2*common.AddressLength:]
	isMixedCase := digits != strings.ToLower(digits) && digits != strings.ToUpper(digits)
	if isMixedCase && "0x"+digits != address.Hex() {
		return common.Address{}, fmt.Errorf("address is %q, expected a valid EIP-55 checksum or a single case", text)
	}
	return address, nil
}
