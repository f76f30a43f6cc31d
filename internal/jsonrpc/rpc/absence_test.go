package rpc

import (
	"context"
	"errors"
	"fmt"
	"testing"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/ledger"
)

func TestHashIsNullOnlyWithAProofOfAbsence(t *testing.T) {
	for failure, expected := range map[error]string{
		errors.Join(client.ErrNotYetAvailable, client.ErrNotFound): `"result":null`,
		client.ErrNotYetAvailable:                                  `"code":-32603`,
		client.ErrUnavailable:                                      `"code":-32603`,
	} {
		fetcher := createFetcher(t)
		fetcher.InterceptFetch = func(context.Context, content.Kind, content.Reference) error { return failure }
		assertReply(t, fetcher, "eth_getHeaderByHash", fmt.Sprintf("%q", ledger.Hash{1}), expected)
	}
}
