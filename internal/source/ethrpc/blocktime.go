package ethrpc

import (
	"context"
	"time"
)

// ReadBlockTime implements source.Source.
func (s *Source) ReadBlockTime(ctx context.Context, number uint64) (time.Time, error) {
	replies, err := s.readHeaders(ctx, number, 1)
	if err != nil {
		return time.Time{}, err
	}
	return time.Unix(int64(replies[0].header.Time), 0), nil
}
