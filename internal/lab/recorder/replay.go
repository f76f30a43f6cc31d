package main

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"log"
	"os"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/lab/link"
	"github.com/nuvola-mesh/nuvola/internal/testutil/netsim"
	"github.com/nuvola-mesh/nuvola/network"
)

// request is a line of the trace. test/promises/workload.py describes the fields.
type request struct {
	ID            uint64
	Time          float64
	Path          string
	Client        string
	Confirmations uint64
	Operation     string
	Kind          string
	Block         string
	Index         uint64
	First, Last   uint64
	Hash          common.Hash
	Address       common.Address
	Timeout       float64
}

// outcomes is ordered from the most specific error to the least.
var outcomes = []struct {
	name string
	err  error
}{
	{"conflict", client.ErrConflictingHistories},
	{"no_such_index", client.ErrNoSuchIndex},
	{"not_found", client.ErrTransactionNotFound},
	{"not_found", client.ErrNotFound},
	{"not_yet_available", client.ErrNotYetAvailable},
	{"outside_index", client.ErrOutsideIndex},
	{"unavailable", client.ErrUnavailable},
	{"unavailable", context.DeadlineExceeded},
}

// replayRequests starts each request of the standard input at its time. Every client has the network file of the start.
func replayRequests(networkFile string) error {
	config, loadErr := network.Load(networkFile)
	linkConfig, parseErr := netsim.Parse("reference")
	if err := errors.Join(loadErr, parseErr); err != nil {
		return err
	}
	var group sync.WaitGroup
	defer group.Wait()
	returningClients := map[string]*client.Client{}
	for decoder := json.NewDecoder(os.Stdin); ; {
		var r request
		if err := decoder.Decode(&r); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		time.Sleep(time.Until(time.UnixMicro(int64(r.Time * 1e6))))
		wallet := returningClients[r.Client]
		if wallet == nil {
			var err error
			if wallet, err = newClient(config, linkConfig, r); err != nil {
				return err
			}
		}
		if r.Client != "" {
			returningClients[r.Client] = wallet
		}
		group.Go(func() {
			recordRequest(wallet, r)
			if r.Client == "" {
				if err := wallet.Close(); err != nil {
					log.Print(err)
				}
			}
		})
	}
}

func newClient(config *network.Config, linkConfig netsim.Config, r request) (*client.Client, error) {
	var firewall link.Filter
	firewall.SetPartition(link.Partition{DropAll: r.Path == "udp-blocked"})
	emulated := link.New(linkConfig, r.ID)
	return client.New(config, client.Options{
		Confirmations: &r.Confirmations,
		WrapSocket:    func(socket client.Socket) client.Socket { return emulated.WrapSocket(firewall.WrapSocket(socket)) },
	})
}

// recordRequest writes one line for r, or one for each event of a subscription.
func recordRequest(wallet *client.Client, r request) {
	ctx := context.Background()
	if r.Timeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, time.Duration(r.Timeout*float64(time.Second)))
		defer cancel()
	}
	startTime := time.Now()
	writeResult := func(line object, err error) {
		line["id"], line["outcome"], line["rejected_count"] = r.ID, classifyError(err), wallet.GetStats().RejectedCount
		line["start_time"], line["end_time"] = toUnixSeconds(startTime), toUnixSeconds(time.Now())
		line["sent_request_count"] = wallet.GetStats().SentRequestCount
		if err != nil {
			line["error"] = err.Error()
		}
		writeObject(line)
	}
	switch r.Operation {
	case "heads":
		for head, err := range wallet.SubscribeHeads(ctx) {
			writeResult(describePiece(head), err)
		}
	case "watch":
		for block, err := range wallet.SubscribeAddress(ctx, r.Address, content.ByNumber(r.First)) {
			if err != nil {
				writeResult(object{}, err)
				continue
			}
			writeResult(describeAddressBlock(*block), nil)
		}
	default:
		writeResult(runRequest(ctx, wallet, r))
	}
}

func runRequest(ctx context.Context, wallet *client.Client, r request) (object, error) {
	kind, kindErr := content.ParseKind(r.Kind)
	reference, referenceErr := content.ParseReference(r.Block)
	err := errors.Join(kindErr, referenceErr)
	if err != nil {
		return object{}, err
	}
	var piece *content.Piece
	switch r.Operation {
	case "item":
		piece, err = wallet.FetchItem(ctx, reference, r.Index)
	case "find":
		piece, err = wallet.FindTransaction(ctx, r.Hash)
	case "history":
		history, err := wallet.FetchHistory(ctx, r.Address, r.First, reference)
		if err != nil {
			return object{}, err
		}
		line, blocks := describePiece(history.Last), []object{}
		for _, block := range history.Blocks {
			blocks = append(blocks, describeAddressBlock(block))
		}
		line["blocks"] = blocks
		return line, nil
	case "range":
		pieces := []object{}
		for piece, err := range wallet.FetchRange(ctx, kind, r.First, r.Last) {
			if err != nil {
				return object{"pieces": pieces}, err
			}
			pieces = append(pieces, describePiece(piece))
		}
		return object{"pieces": pieces}, nil
	default:
		piece, err = wallet.Fetch(ctx, kind, reference)
	}
	return describePiece(piece), err
}

func classifyError(err error) string {
	if err == nil {
		return "ok"
	}
	for _, outcome := range outcomes {
		if errors.Is(err, outcome.err) {
			return outcome.name
		}
	}
	return "other"
}

func describePiece(piece *content.Piece) object {
	if piece == nil {
		return object{}
	}
	line := describeBlock(piece.Block)
	line["number"], line["hash"] = piece.Number, piece.Hash
	line["finalized"], line["unconfirmed"], line["confirmations"] = piece.Finalized, piece.Unconfirmed, piece.Confirmations
	if item := piece.Item; item != nil {
		line["index"], line["transaction"], line["receipt"] = item.Index, computeDigest(item.Transaction), computeDigest(item.Receipt)
	}
	return line
}

func describeAddressBlock(block client.AddressBlock) object {
	hashes := []common.Hash{}
	for _, entry := range block.Transactions {
		hashes = append(hashes, entry.Transaction.Hash())
	}
	return object{"number": block.Number, "hash": block.Hash, "transactions": hashes}
}
