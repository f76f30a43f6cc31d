package cli

import (
	"errors"
	"fmt"
	"math/big"

	"github.com/spf13/cobra"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/jsonrpc/ethjson"
)

// NewGetCommand returns the get command.
func NewGetCommand(hooks *Hooks) *cobra.Command {
	command := &cobra.Command{
		Use:   "get {header|body|receipts|block NUMBER|HASH|latest | transaction|receipt [HASH]}",
		Short: "Fetch, verify and print part of a block",
		Long: `Fetch part of a block from the mesh, verify it, and print it as JSON with the field
names of Ethereum's JSON-RPC API. "block" prints the header's and the body's fields
and "receipts".

"transaction" and "receipt" print one of those. A HASH alone is looked up in the
network's transaction index, which covers every block from its from_block on. Any other
transaction needs its position: --block and --index, or --hint-url. With a HASH, the
position is only a hint, and the result is verified to have that hash.

A block that a reorganization can still replace has the field "finalized": false.
The exit code is 3 if the block is not yet available, and 4 if no verified reply
arrived before the timeout.`,
		Example: `  nuvola get header latest
  nuvola get block 100 --trace
  nuvola get receipts 0xd4e56740f876aef8c010b86a40d5f56745a118d0906a34e69aec8c0db1cb8fa3
  nuvola get body 100 --raw > body.rlp
  nuvola get receipt --block 100 --index 0`,
		Args:              cobra.RangeArgs(1, 2),
		ValidArgsFunction: completeGetArguments,
	}
	reading := addReadingFlags(command)
	isRaw := command.Flags().Bool("raw", false, "print the uncompressed RLP bytes of a header, body or receipt list, or the consensus encoding of a transaction or receipt")
	parseItem := addItemFlags(command)

	command.RunE = func(command *cobra.Command, arguments []string) error {
		item, err := parseItem(arguments)
		var key content.Key
		if item == nil && err == nil {
			key, err = parseKey(arguments, *isRaw)
		}
		if err != nil {
			return usageError{err}
		}
		session, err := reading.openSession(command, hooks)
		if err != nil {
			return err
		}
		defer session.close()
		chainConfig, err := ethjson.ParseChainConfig(session.config.ChainConfig)
		if err != nil {
			return err
		}
		ctx := session.ctx
		meshClient := session.client
		var piece *content.Piece
		if item != nil {
			piece, err = item.fetchPiece(ctx, meshClient)
		} else {
			piece, err = meshClient.Fetch(ctx, selectFetchKind(key.Kind, *isRaw), key.Reference)
		}
		if err != nil {
			return err
		}
		warnIfNotFinal(command, piece)
		if item != nil {
			return item.printPiece(ctx, command, meshClient, piece, chainConfig)
		}
		if *isRaw {
			return printRaw(command, key.Kind, piece)
		}
		var blobGasPrice *big.Int
		if piece.Receipts != nil {
			if blobGasPrice, err = ethjson.FindBlobGasPrice(ctx, meshClient, piece.Block, chainConfig, nil); err != nil {
				return err
			}
		}
		result, err := formatPiece(key.Kind, piece, blobGasPrice)
		if err != nil {
			return err
		}
		return PrintJSON(command, result)
	}
	return command
}

func addConfirmationsFlag(command *cobra.Command) *uint64 {
	return command.Flags().Uint64("confirmations", commitment.PendingConfirmations, "return a block by number or as the latest once it has `N` descendants, from 0 to 5")
}

func completeGetArguments(_ *cobra.Command, arguments []string, _ string) ([]string, cobra.ShellCompDirective) {
	choices := map[int][]string{0: {"header", "body", "receipts", "block", "transaction", "receipt"}, 1: {"latest"}}
	return choices[len(arguments)], cobra.ShellCompDirectiveNoFileComp
}

func parseKey(arguments []string, isRaw bool) (key content.Key, err error) {
	if key.Kind, err = content.ParseKind(arguments[0]); err != nil {
		return key, fmt.Errorf("%w; or transaction or receipt", err)
	}
	if len(arguments) < 2 {
		return key, fmt.Errorf("get %v needs a block: a number, a hash or latest", key.Kind)
	}
	if isRaw && key.Kind == content.KindBlock {
		return key, errors.New("--raw prints one piece: get the block's header, body or receipts")
	}
	key.Reference, err = content.ParseReference(arguments[1])
	return key, err
}

// selectFetchKind adds the body to receipts that are printed as JSON, because
// fields such as transactionHash, from and contractAddress derive from it.
func selectFetchKind(kind content.Kind, isRaw bool) content.Kind {
	if kind == content.KindReceipts && !isRaw {
		return content.KindBlock
	}
	return kind
}

func printRaw(command *cobra.Command, kind content.Kind, piece *content.Piece) error {
	encodings := map[content.Kind][]byte{content.KindHeader: piece.Header, content.KindBody: piece.Body, content.KindReceipts: piece.Receipts}
	_, err := command.OutOrStdout().Write(encodings[kind])
	return err
}

func formatPiece(kind content.Kind, piece *content.Piece, blobGasPrice *big.Int) (any, error) {
	var object ethjson.Object
	var err error
	switch kind {
	case content.KindHeader:
		object, err = ethjson.FormatHeader(piece.Block)
	case content.KindBody:
		object, err = ethjson.FormatBody(piece.Block)
	case content.KindReceipts:
		receipts, err := ethjson.FormatReceipts(piece.Block, blobGasPrice)
		labelIfPending(piece, receipts...)
		return receipts, err
	default:
		if object, err = ethjson.FormatBlock(piece.Block, true); err == nil {
			object["receipts"], err = ethjson.FormatReceipts(piece.Block, blobGasPrice)
		}
	}
	if err != nil {
		return nil, err
	}
	labelIfPending(piece, object)
	return object, nil
}

// labelIfPending leaves finalized results as an Ethereum node would print them.
func labelIfPending(piece *content.Piece, objects ...ethjson.Object) {
	if piece.Finalized {
		return
	}
	for _, object := range objects {
		object["finalized"] = false
		if piece.Unconfirmed {
			object["confirmations"] = piece.Confirmations
		}
	}
}
