package gateway

import (
	"fmt"
	"net/http"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/network"
)

func (g *Gateway) listRotations(setIDText string, includesCheckpoint bool) (response, error) {
	setID, err := network.ParseHex32(setIDText)
	if err != nil {
		return response{}, fmt.Errorf("signer set ID %w", err)
	}
	var rotations []*commitment.Rotation
	if g.config.Signers != nil {
		rotations = g.config.Signers.GetPolicy().ListRotationsFrom(setID)
	}
	page := commitment.EncodeRotations(rotations...)
	if includesCheckpoint {
		return g.newCheckpointResponse(http.StatusOK, cacheNever, page...), nil
	}
	return newResponse(http.StatusOK, replyContentType, cacheNever, page), nil
}
