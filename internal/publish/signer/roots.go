package signer

import (
	"errors"
	"fmt"
	"net/http"
	"strconv"

	"github.com/nuvola-mesh/nuvola/internal/base/httpio"
	"github.com/nuvola-mesh/nuvola/internal/publish/chain"
)

// serveRoots lets a rotation compare the chain of a signer that may not sign yet.
func (s *service) serveRoots(writer http.ResponseWriter, request *http.Request) {
	finalCount, finalErr := strconv.ParseUint(request.FormValue("final_count"), 10, 64)
	committedCount, committedErr := strconv.ParseUint(request.FormValue("committed_count"), 10, 64)
	if errors.Join(finalErr, committedErr) != nil || finalCount > committedCount {
		http.Error(writer, "final_count and committed_count must be ascending block counts", http.StatusBadRequest)
		return
	}
	roots, err := s.follower.ComputeRoots(chain.Extent{FinalCount: finalCount, CommittedCount: committedCount})
	if err != nil {
		http.Error(writer, fmt.Sprintf("%d blocks, %d of them final, are not available", committedCount, finalCount), http.StatusConflict)
		return
	}
	httpio.WriteJSON(writer, http.StatusOK, roots)
}
