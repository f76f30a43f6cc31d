package signer

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/base/httpio"
	"github.com/nuvola-mesh/nuvola/internal/publish/chain"
)

// queryTimeout bounds a command's wait for a signer that is down.
const queryTimeout = 3 * time.Second

// FetchStatus returns the status of the signer at url.
func FetchStatus(ctx context.Context, url string) (Status, error) {
	return fetchJSON[Status](ctx, url+"/status")
}

// FetchRoots returns the roots of extent on the chain of the signer at url.
// The error matches chain.ErrUnknownBlock if that chain is too short.
func FetchRoots(ctx context.Context, url string, extent chain.Extent) (chain.Roots, error) {
	query := fmt.Sprintf("?final_count=%d&committed_count=%d", extent.FinalCount, extent.CommittedCount)
	roots, err := fetchJSON[chain.Roots](ctx, url+rootsPath+query)
	if refusal, isRefused := errors.AsType[*httpio.StatusError](err); isRefused && refusal.Code == http.StatusConflict {
		err = fmt.Errorf("%w: %w", chain.ErrUnknownBlock, err)
	}
	return roots, err
}

func fetchJSON[T any](ctx context.Context, url string) (reply T, err error) {
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	err = httpio.FetchJSON(ctx, url, &reply)
	return reply, err
}

// AskAll calls ask for all URLs concurrently.
func AskAll(urls []string, ask func(url string) error) error {
	failures := make([]error, len(urls))
	var requests sync.WaitGroup
	for index, url := range urls {
		requests.Go(func() {
			if err := ask(url); err != nil {
				failures[index] = fmt.Errorf("%s: %w", url, err)
			}
		})
	}
	requests.Wait()
	return errors.Join(failures...)
}
