package rpc

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/big"
	"time"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/jsonrpc/ethjson"
	"github.com/nuvola-mesh/nuvola/ledger"
)

const (
	// chainIDSearchDepth bounds the bodies that are searched for a transaction with a chain ID.
	chainIDSearchDepth = 16
	// chainCheckInterval separates the attempts to check the chain ID while the mesh fails.
	chainCheckInterval = 5 * time.Second
)

var errChainMismatch = errors.New("the chain config belongs to another chain than the ledger")

// findChainID returns the configured chain ID once it is verified, or else that of a public chain.
func (b *backend) findChainID(ctx context.Context) (*big.Int, error) {
	if config := b.chainConfig.Load(); config == nil {
		genesis, err := b.requirePiece(ctx, content.KindHeader, content.ByNumber(0))
		if err != nil {
			return nil, fmt.Errorf("without --chain-config, the chain ID is derived from block 0: %w", err)
		}
		if config = ethjson.FindChainConfig(genesis.Hash); config == nil {
			return nil, fmt.Errorf("the chain with genesis hash %s is not built in: start the endpoint with --chain-config", genesis.Hash)
		}
		b.chainConfig.Store(config)
		b.isChainIDVerified.Store(true)
	} else if !b.isChainIDVerified.Load() && !b.isChainIDAssumed.Load() {
		if err := b.verifyChainID(ctx); err != nil && !b.isChainIDAssumed.Load() {
			return nil, err
		}
	}
	return b.chainConfig.Load().ChainID, nil
}

// verifyChainID compares the configured chain ID with the ledger, and records the outcome.
func (b *backend) verifyChainID(ctx context.Context) error {
	chainID := b.chainConfig.Load().ChainID
	err := b.checkChainID(ctx, chainID)
	if _, isPublic := ethjson.FindGenesisHash(chainID); err == nil {
		b.isChainIDVerified.Store(true)
	} else if errors.Is(err, errChainMismatch) {
		b.isChainIDAssumed.Store(false)
	} else if b.isNetworkChainID && !isPublic {
		// A mesh that has a checkpoint may hold only a range of its blocks.
		checkpointCtx, cancel := b.applyTimeout(ctx)
		defer cancel()
		if _, checkpointErr := b.fetcher.FetchCheckpoint(checkpointCtx); checkpointErr == nil && ctx.Err() == nil {
			b.isChainIDAssumed.Store(true)
		}
	}
	return err
}

// awaitChainCheck returns errChainMismatch, or nil once the configured chain ID is verified or ctx is done.
func (b *backend) awaitChainCheck(ctx context.Context) error {
	for isPending := b.chainConfig.Load() != nil; isPending; isPending = timing.Sleep(ctx, chainCheckInterval) {
		if err := b.verifyChainID(ctx); err == nil || errors.Is(err, errChainMismatch) {
			return err
		}
	}
	return nil
}

// checkChainID compares chainID with the ledger. Recent transactions take precedence over an unexpected
// genesis hash, because a fork keeps its parent's genesis block and a private chain can reuse a public ID.
func (b *backend) checkChainID(ctx context.Context, chainID *big.Int) error {
	var genesisMismatch error
	expectedHash, isPublic := ethjson.FindGenesisHash(chainID)
	genesis, genesisErr := b.requirePiece(ctx, content.KindHeader, content.ByNumber(0))
	switch {
	case genesisErr != nil: // The mesh may hold only later blocks.
	case isPublic && genesis.Hash == expectedHash:
		return nil
	case isPublic:
		genesisMismatch = fmt.Errorf("%w: chain ID %d has genesis hash %s, but the ledger's is %s", errChainMismatch, chainID, expectedHash, genesis.Hash)
	case ethjson.FindChainConfig(genesis.Hash) != nil:
		genesisMismatch = fmt.Errorf("%w: it has chain ID %d, but genesis hash %s is that of chain ID %d", errChainMismatch, chainID, genesis.Hash, ethjson.FindChainConfig(genesis.Hash).ChainID)
	}
	switch signedID, err := b.findSignedChainID(ctx); {
	case signedID == nil:
		return cmp.Or(err, genesisErr, genesisMismatch)
	case signedID.Cmp(chainID) != 0:
		return fmt.Errorf("%w; the ledger's transactions have chain ID %d, expected %d", cmp.Or(genesisMismatch, errChainMismatch), signedID, chainID)
	}
	return nil
}

// findSignedChainID returns the chain ID of a transaction in the newest committed blocks, or nil if none has one.
func (b *backend) findSignedChainID(ctx context.Context) (*big.Int, error) {
	checkpointCtx, cancel := b.applyTimeout(ctx)
	defer cancel()
	checkpoint, err := b.fetcher.FetchCheckpoint(checkpointCtx)
	if err != nil || checkpoint.CommittedCount() == 0 {
		return nil, wrapFetchError(err)
	}
	head, err := b.clampToHead(ctx, checkpoint.CommittedCount()-1)
	if err != nil && checkpoint.Size == 0 {
		return nil, err
	} else if err != nil { // Final blocks need no fresh checkpoint.
		head = checkpoint.Size - 1
	}
	for depth := range min(head+1, chainIDSearchDepth) {
		piece, err := b.requirePiece(ctx, content.KindBody, content.ByNumber(head-depth))
		if err != nil {
			return nil, err
		}
		body, err := ledger.DecodeBody(piece.Body)
		if err != nil {
			return nil, err
		}
		for _, transaction := range body.Transactions {
			if transaction.Protected() {
				return transaction.ChainId(), nil
			}
		}
	}
	return nil, nil
}
