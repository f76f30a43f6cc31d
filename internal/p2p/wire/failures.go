package wire

import "encoding/binary"

const (
	// MaxFailureCount covers half of a neighborhood, and keeps a Pong within three times the size of a Ping.
	MaxFailureCount = 96
	fingerprintSize = 2
)

// FailureReport names neighbors that the sender holds as down, each by the low 16 bits of its position.
// It is only a hint: the receiver probes the peers that match.
type FailureReport []byte

// AppendPosition returns the report extended by the peer at position.
func (r FailureReport) AppendPosition(position uint64) FailureReport {
	return binary.BigEndian.AppendUint16(r, uint16(position))
}

// MatchesPosition reports whether one of the first MaxFailureCount entries matches position.
func (r FailureReport) MatchesPosition(position uint64) bool {
	for index := range min(len(r)/fingerprintSize, MaxFailureCount) {
		if binary.BigEndian.Uint16(r[index*fingerprintSize:]) == uint16(position) {
			return true
		}
	}
	return false
}
