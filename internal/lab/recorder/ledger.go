package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"strconv"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/history/source/sourceconfig"
	"github.com/nuvola-mesh/nuvola/internal/history/source/synthetic"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// writeLedger writes the first blockCountText final blocks, and those that reorganizations replace.
func writeLedger(ctx context.Context, settingsFile, blockCountText string) error {
	var settings struct {
		Options struct{ Source sourceconfig.Config }
	}
	encoded, readErr := os.ReadFile(settingsFile)
	blockCount, parseErr := strconv.ParseUint(blockCountText, 10, 64)
	if err := errors.Join(readErr, parseErr, json.Unmarshal(encoded, &settings)); err != nil {
		return err
	}
	opened, err := settings.Options.Source.Open(ctx)
	if err != nil {
		return err
	}
	defer opened.Close()
	generated, isSynthetic := opened.(*synthetic.Source)
	if !isSynthetic {
		return fmt.Errorf("the source of %s is not synthetic", settingsFile)
	}
	for number := range blockCount {
		publishTime := generated.GetPublishTime(number)
		final, finalErr := generated.ReadFinalBlock(ctx, number, synthetic.AllParts)
		first, firstErr := generated.ReadBlockAt(ctx, number, publishTime, synthetic.AllParts)
		if err := errors.Join(finalErr, firstErr); err != nil {
			return err
		}
		variants := []ledger.Block{final}
		if computeDigest(first.Header) != computeDigest(final.Header) {
			variants = append(variants, first)
		}
		for variantIndex, block := range variants {
			line, err := describeSourceBlock(block)
			if err != nil {
				return fmt.Errorf("block %d: %w", number, err)
			}
			line["is_orphan"], line["publish_time"] = variantIndex > 0, toUnixSeconds(publishTime)
			writeObject(line)
		}
	}
	return nil
}

func describeSourceBlock(block ledger.Block) (object, error) {
	header, headerErr := ledger.DecodeHeader(block.Header)
	body, bodyErr := ledger.DecodeBody(block.Body)
	receipts, receiptsErr := ledger.DecodeReceipts(block.Receipts)
	if err := errors.Join(headerErr, bodyErr, receiptsErr); err != nil {
		return nil, err
	}
	transactions := []object{}
	for index, transaction := range body.Transactions {
		sender, senderErr := types.Sender(types.LatestSigner(synthetic.NewChainConfig()), transaction)
		encodedTransaction, transactionErr := transaction.MarshalBinary()
		encodedReceipt, receiptErr := receipts[index].MarshalBinary()
		if err := errors.Join(senderErr, transactionErr, receiptErr); err != nil {
			return nil, err
		}
		transactions = append(transactions, object{
			"hash":        transaction.Hash(),
			"transaction": computeDigest(encodedTransaction),
			"receipt":     computeDigest(encodedReceipt),
			"addresses":   listTouchedAddresses(sender, transaction, receipts[index]),
		})
	}
	line, id := describeBlock(block), content.BlockID(header.Hash())
	line["number"], line["hash"], line["parent"] = header.Number, header.Hash(), header.ParentHash
	line["id"], line["transactions"] = common.Bytes2Hex(id[:]), transactions
	return line, nil
}

// listTouchedAddresses restates "What it lists" of docs/transaction-index.md, without the index's code.
func listTouchedAddresses(sender common.Address, transaction *types.Transaction, receipt *types.Receipt) []common.Address {
	addresses := []common.Address{sender, crypto.CreateAddress(sender, transaction.Nonce())}
	if recipient := transaction.To(); recipient != nil {
		addresses[1] = *recipient
	}
	for _, entry := range receipt.Logs {
		addresses = append(addresses, entry.Address)
		for _, topic := range entry.Topics {
			if address := common.BytesToAddress(topic[:]); common.BytesToHash(address[:]) == topic {
				addresses = append(addresses, address)
			}
		}
	}
	return addresses
}
