//go:build !amd64 || purego

package keccak

import "github.com/ethereum/go-ethereum/common"

type vectorHasher struct{}

// tryHashMessages returns false: this build has only the scalar implementation.
func (*vectorHasher) tryHashMessages([]Message, []common.Hash) bool {
	return false
}
