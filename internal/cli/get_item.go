package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strings"

	"github.com/ethereum/go-ethereum/params"
	"github.com/spf13/cobra"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/jsonrpc/ethjson"
	"github.com/nuvola-mesh/nuvola/internal/jsonrpc/rpc"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// itemQuery is the arguments of "get transaction" or "get receipt".
type itemQuery struct {
	isReceipt bool
	// hash is nil if the position alone selects the transaction.
	hash *ledger.Hash
	// hints, unless it is nil, replaces reference and index.
	hints       *rpc.HintSource
	hasPosition bool
	reference   content.Reference
	index       uint64
}

// addHintFlag returns the function that gives the source of --hint-url, or nil without that flag.
func addHintFlag(command *cobra.Command) func() (*rpc.HintSource, error) {
	location := command.Flags().
		String("hint-url", "", "ask the untrusted JSON-RPC endpoint at `URL` for the position of a transaction, and verify the result")
	return func() (*rpc.HintSource, error) {
		if !command.Flags().Changed("hint-url") {
			return nil, nil
		}
		source, err := rpc.NewHintSource(*location)
		if err != nil {
			return nil, usageError{err}
		}
		return source, nil
	}
}

// addItemFlags returns the function that parses the arguments of get. Its result is nil unless they name an item.
func addItemFlags(command *cobra.Command) func(arguments []string) (*itemQuery, error) {
	flags := command.Flags()
	block := flags.String("block", "", "`NUMBER|HASH|latest` of the block that has the transaction")
	index := flags.String("index", "", "index `N` of the transaction in its block")
	openHints := addHintFlag(command)
	return func(arguments []string) (query *itemQuery, err error) {
		kind := strings.ToLower(strings.TrimSpace(arguments[0]))
		hasPosition := flags.Changed("block") && flags.Changed("index")
		hasPartOfPosition := flags.Changed("block") || flags.Changed("index")
		if kind != "transaction" && kind != "receipt" {
			if hasPartOfPosition || flags.Changed("hint-url") {
				err = errors.New("--block, --index and --hint-url apply to get transaction and get receipt only")
			}
			return nil, err
		}
		query = &itemQuery{isReceipt: kind == "receipt", hasPosition: hasPosition}
		if query.hints, err = openHints(); err != nil {
			return nil, err
		}
		if len(arguments) > 1 {
			if query.hash, err = parseTransactionHash(arguments[1]); err != nil {
				return nil, err
			}
		}
		switch {
		case hasPosition && query.hints == nil:
			return query, query.parsePosition(*block, *index)
		case query.hash != nil && !hasPartOfPosition:
			return query, nil
		default:
			return nil, fmt.Errorf("get %s needs either --block and --index, or a HASH with an optional --hint-url", kind)
		}
	}
}

func parseTransactionHash(text string) (*ledger.Hash, error) {
	reference, _ := content.ParseReference(text) // An invalid reference is not a hash.
	hash, isHash := reference.Hash()
	if !isHash {
		return nil, fmt.Errorf("transaction hash is %.80q, expected 0x and 64 hexadecimal digits", text)
	}
	return &hash, nil
}

// parsePosition accepts the index in the forms of a block number, because JSON-RPC shows both in hexadecimal.
func (q *itemQuery) parsePosition(block, index string) (err error) {
	parsed, err := content.ParseReference(index)
	number, isNumber := parsed.Number()
	if err != nil || !isNumber {
		return fmt.Errorf("--index is %.80q, expected a decimal or hexadecimal number of at least 0", index)
	}
	q.index = number
	q.reference, err = content.ParseReference(block)
	return err
}

// fetchPiece gives the exit code "not yet available" only where no signed block has the transaction, which a hint
// cannot show.
func (q *itemQuery) fetchPiece(ctx context.Context, meshClient *client.Client) (*content.Piece, error) {
	if q.hash == nil {
		piece, err := meshClient.FetchItem(ctx, q.reference, q.index)
		if errors.Is(err, client.ErrNoSuchIndex) {
			err = exitCodeError{err, client.ErrNotYetAvailable}
		}
		return piece, err
	}
	if q.hints != nil || q.hasPosition {
		piece, err := q.followHint(ctx, meshClient)
		if !errors.Is(err, client.ErrUnavailable) || !meshClient.HasIndex() || ctx.Err() != nil {
			return piece, err
		}
	}
	piece, err := meshClient.FindTransaction(ctx, *q.hash)
	switch {
	case errors.Is(err, client.ErrNoIndex) || errors.Is(err, client.ErrOutsideIndex):
		err = fmt.Errorf("%w; give its position with --block and --index, or --hint-url", err)
	case errors.Is(err, client.ErrNotYetAvailable) && !errors.Is(err, client.ErrTransactionNotFound):
		err = exitCodeError{fmt.Errorf("%w; see --confirmations", err), client.ErrUnavailable}
	}
	return piece, err
}

func (q *itemQuery) followHint(ctx context.Context, meshClient *client.Client) (*content.Piece, error) {
	if q.hints != nil {
		position, err := q.hints.FindPosition(ctx, *q.hash)
		if err != nil {
			return nil, exitCodeError{err, client.ErrUnavailable}
		}
		q.reference, q.index = content.ByNumber(position.BlockNumber), position.Index
	}
	piece, err := meshClient.FetchTransaction(ctx, *q.hash, q.reference, q.index)
	if errors.Is(err, client.ErrNotYetAvailable) || errors.Is(err, client.ErrWrongPosition) {
		err = exitCodeError{err, client.ErrUnavailable}
	}
	return piece, err
}

// exitCodeError has the message of one error, and the exit code of another.
type exitCodeError struct {
	error
	class error
}

func (e exitCodeError) Unwrap() error { return e.class }

func (q *itemQuery) printPiece(
	ctx context.Context,
	command *cobra.Command,
	meshClient *client.Client,
	piece *content.Piece,
	config *params.ChainConfig,
) error {
	if isRaw, _ := command.Flags().GetBool("raw"); isRaw { // The flag exists.
		return q.printEncoding(command, piece.Item)
	}
	object, err := q.formatPiece(ctx, meshClient, piece, config)
	if errors.Is(err, client.ErrNotYetAvailable) {
		return exitCodeError{
			err,
			client.ErrUnavailable,
		} // A reorganization has replaced the block between two fetches.
	} else if err != nil {
		return err
	}
	labelIfPending(piece, object)
	return PrintJSON(command, object)
}

func (q *itemQuery) printEncoding(command *cobra.Command, item *content.Item) error {
	encoding := item.Transaction
	if q.isReceipt {
		encoding = item.Receipt
	}
	_, _, err := item.Decode()
	if err == nil {
		_, err = command.OutOrStdout().Write(encoding)
	}
	return err
}

func (q *itemQuery) formatPiece(
	ctx context.Context,
	meshClient *client.Client,
	piece *content.Piece,
	config *params.ChainConfig,
) (object ethjson.Object, err error) {
	if q.isReceipt {
		if piece, err = ethjson.CompleteItem(ctx, meshClient, piece); err != nil {
			return nil, err
		}
		return ethjson.FormatItemReceipt(ctx, meshClient, piece, config, nil)
	}
	transaction, err := ethjson.FormatItemTransaction(piece)
	if err != nil {
		return nil, err
	}
	encoded, err := json.Marshal(transaction)
	err = errors.Join(err, json.Unmarshal(encoded, &object))
	return object, err
}
