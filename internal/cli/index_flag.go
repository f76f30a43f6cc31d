package cli

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/network"
)

const (
	indexFlagName = "index-from"
	indexOff      = "off"
)

// indexFlag is the value of --index-from. Its setting is nil for indexOff.
type indexFlag struct {
	setting *network.TransactionIndex
}

func addIndexFlag(command *cobra.Command, defaultSetting *network.TransactionIndex) *indexFlag {
	flag := &indexFlag{defaultSetting}
	command.Flags().Var(flag, indexFlagName, "first block of the transaction index, or off")
	if flag.String() == "0" {
		command.Flags().Lookup(indexFlagName).Usage += " (default 0)" // pflag omits a default of 0.
	}
	return flag
}

// Set implements pflag.Value.
func (f *indexFlag) Set(text string) error {
	if strings.EqualFold(strings.TrimSpace(text), indexOff) {
		f.setting = nil
		return nil
	}
	reference, err := content.ParseReference(text)
	number, isNumber := reference.Number()
	if err != nil || !isNumber || number > commitment.MaxSize {
		return fmt.Errorf("expected a block number of at most %d, or %s", commitment.MaxSize, indexOff)
	}
	f.setting = &network.TransactionIndex{FromBlock: number}
	return nil
}

// String implements pflag.Value.
func (f *indexFlag) String() string {
	if f.setting == nil {
		return indexOff
	}
	return strconv.FormatUint(f.setting.FromBlock, 10)
}

// Type implements pflag.Value.
func (*indexFlag) Type() string { return "BLOCK|off" }
