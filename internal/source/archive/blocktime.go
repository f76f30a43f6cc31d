package archive

import (
	"context"
	"time"

	"github.com/nuvola-mesh/nuvola/ledger"
)

// ReadBlockTime implements source.Source.
func (s *Source) ReadBlockTime(ctx context.Context, number uint64) (time.Time, error) {
	block, err := s.ReadBlock(ctx, number)
	if err != nil {
		return time.Time{}, err
	}
	header, err := ledger.DecodeHeader(block.Header)
	if err != nil {
		return time.Time{}, err
	}
	return time.Unix(int64(header.Time), 0), nil
}
