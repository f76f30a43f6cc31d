package ledger

import (
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
)

// RecoverSender returns the sender or, like geth, the zero address if the
// signature is invalid, which happens only in generated ledgers. Consensus has
// already checked the chain ID and the fork rules, so the most permissive
// signer gives the same sender as the fork's own.
func RecoverSender(transaction *types.Transaction) common.Address {
	var signer types.Signer = types.FrontierSigner{}
	if transaction.Protected() && transaction.ChainId().Sign() > 0 {
		signer = types.LatestSignerForChainID(transaction.ChainId())
	}
	sender, err := signer.Sender(transaction)
	if err != nil {
		return common.Address{}
	}
	return sender
}
