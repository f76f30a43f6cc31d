package wire

// GetLease asks for the node's lease. The answer is a LeaseReply.
type GetLease struct {
	// KnownVersion is that of the sender's lease.
	KnownVersion uint32
}

// OfferLease gives a node a lease, on a stream. The answer is a LeaseReply with the resulting version.
type OfferLease struct {
	// Encoded is a commitment.Lease.
	Encoded []byte
}

// LeaseReply answers GetLease and OfferLease.
type LeaseReply struct {
	// Version is that of the node's lease, or 0 if its network file has no root keys.
	Version uint32
	// Encoded is that commitment.Lease, or empty unless Version exceeds GetLease.KnownVersion.
	Encoded []byte
}

const (
	typeGetLease   requestType = 18
	typeOfferLease requestType = 19
)

func (*GetLease) getType() requestType   { return typeGetLease }
func (*OfferLease) getType() requestType { return typeOfferLease }
