package gateway

import (
	"fmt"
	"net/http"
	"strconv"

	"github.com/nuvola-mesh/nuvola/commitment"
)

// getCurrentLease returns nil if the node has no root keys, or may lack the lease of its peers.
func (g *Gateway) getCurrentLease() *commitment.Lease {
	if g.config.Signers == nil || g.config.IsCaughtUp != nil && !g.config.IsCaughtUp() {
		return nil
	}
	return g.config.Signers.GetPolicy().Lease
}

func (g *Gateway) serveLease(knownVersionText string) (response, error) {
	knownVersion, err := strconv.ParseUint(knownVersionText, 10, 32)
	if err != nil {
		return response{}, fmt.Errorf("lease version is %q, expected an integer of 32 bits", knownVersionText)
	}
	var payload []byte
	if lease := g.getCurrentLease(); lease.GetVersion() > uint32(knownVersion) {
		payload = lease.Encode()
	}
	return g.newCheckpointResponse(http.StatusOK, cacheNever, payload...), nil
}
