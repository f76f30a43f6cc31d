package signer

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/http"

	"github.com/nuvola-mesh/nuvola/commitment"
)

// serveTile lets a bridge publish a tile whose blocks its own source has deleted. A signer keeps every final hash.
func (s *service) serveTile(writer http.ResponseWriter, request *http.Request) {
	var index uint64
	if err := binary.Read(request.Body, binary.BigEndian, &index); err != nil {
		http.Error(writer, "the body must be a tile index of 8 bytes", http.StatusBadRequest)
		return
	}
	hashes, err := s.follower.GetTile(index)
	if err != nil {
		http.Error(writer, fmt.Sprintf("tile %d is not available", index), http.StatusNotFound)
		return
	}
	writer.Header().Set("Content-Type", binaryContentType)
	_, _ = writer.Write(commitment.AppendHashes(nil, hashes))
}

// GetFollowedTile is the statesync.TileGetter of the collector's own chain.
func (c *Collector) GetFollowedTile(index uint64) ([]commitment.Hash, bool) {
	hashes, err := c.follower.GetTile(index)
	return hashes, err == nil
}

// FetchTile returns a full tile from the first signer whose reply matches state. It needs no follower.
func (c *Collector) FetchTile(ctx context.Context, state *commitment.State, index uint64) ([]commitment.Hash, error) {
	failures := fmt.Errorf("no signer has tile %d", index)
	for _, signerURL := range ListURLs(c.signers.GetPolicy(), c.configuredURLs) {
		hashes, err := c.requestTile(ctx, signerURL, index)
		if err == nil {
			err = state.CheckTile(index, hashes)
		}
		if err == nil {
			return hashes, nil
		}
		failures = errors.Join(failures, fmt.Errorf("%s: %w", signerURL, err))
	}
	return nil, failures
}

func (c *Collector) requestTile(ctx context.Context, signerURL string, index uint64) ([]commitment.Hash, error) {
	ctx, cancel := context.WithTimeout(ctx, exchangeTimeout)
	defer cancel()
	response, err := postRequest(ctx, c.httpClient, signerURL, tilePath, binary.BigEndian.AppendUint64(nil, index))
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s has HTTP status %d", tilePath, response.StatusCode)
	}
	encoded := make([]byte, commitment.TileSize*len(commitment.Hash{}))
	_, err = io.ReadFull(response.Body, encoded)
	return commitment.SplitHashes(encoded), err
}
