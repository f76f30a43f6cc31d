// Package network reads and writes the network file: the versioned JSON document
// that identifies a mesh, its signers and its bootnodes. docs/network-file.md
// specifies the format.
//
// A Config is safe for concurrent use as long as nothing modifies it.
package network

import (
	"encoding/json"
	"math"

	"github.com/nuvola-mesh/nuvola/commitment"
)

const (
	// SavedCopies is the number of confirmed copies at which a piece is saved.
	SavedCopies = 8
	// MaxTargetCopies keeps the owners of a piece within a quarter of the
	// smallest neighborhood, which has 128 nodes.
	MaxTargetCopies = 32
	// minAutomaticCopies leaves a piece saved after half of its holders fail.
	minAutomaticCopies = 2 * SavedCopies
	// outageFraction is the fraction of nodes that may be down at once.
	outageFraction = 0.3
	// maxExpectedUnreachable limits the expected number of blocks that have no
	// live holder during such an outage.
	maxExpectedUnreachable = 0.01
)

// Config is the content of a network file.
type Config struct {
	// ID distinguishes this mesh's messages, signatures and data directories.
	ID commitment.Hash
	// SignerSets lists the signers, in ascending order of FromSize.
	SignerSets []commitment.SignerSet
	// SignerRotations is the verified chain from the last of SignerSets to the signers at the time of writing.
	SignerRotations []*commitment.Rotation
	// Roots are the offline keys that have signed Lease. They are empty in a file that predates leases.
	Roots commitment.SignerSet
	// Lease is the verified lease at the time of writing, or nil without Roots.
	Lease *commitment.Lease
	// SignerURLs are the HTTP(S) endpoints that bridges ask for signatures.
	SignerURLs []string
	// Seeds are a few stable nodes, through which a program with an old file finds the mesh.
	Seeds []Seed
	// Bootnodes are a snapshot of volunteers. They save a new client a round trip for as long as they are live.
	Bootnodes []Bootnode
	// StableNodes are volunteers with long uptimes. They lead into the mesh when no bootnode, seed or entry node does.
	StableNodes []Bootnode
	// EntryURLs are the HTTP(S) entry nodes. They serve browsers and clients
	// without UDP, and list live nodes if no seed answers.
	EntryURLs []string
	// BlockCountHint is a lower bound of the ledger's length.
	BlockCountHint uint64
	// ExpectedSize is that of the mesh at the latest refresh of the file.
	ExpectedSize MeshSize
	// TargetCopies is the number of copies to maintain, or 0 for automatic.
	TargetCopies int
	// SubnetLimits limits the owners of one piece by IP address.
	SubnetLimits SubnetLimits
	// TransactionIndex is nil if the network has no index.
	TransactionIndex *TransactionIndex
	// ChainConfig is an optional JSON object with the chain ID and fork rules.
	ChainConfig json.RawMessage

	// unknownFields are the paths of the fields that Parse ignored.
	unknownFields []string
}

// SubnetLimits limits how many owners of a piece share an address or a subnet.
// Config.Save omits a zero limit, so it is loaded as its default.
type SubnetLimits struct {
	// PerAddress applies to an IPv4 address or an IPv6 /64.
	PerAddress int `json:"per_address,omitempty"`
	// PerSubnet applies to an IPv4 /24 or an IPv6 /48.
	PerSubnet int `json:"per_subnet,omitempty"`
	// IncludePrivate applies the limits to private and loopback addresses too.
	IncludePrivate bool `json:"include_private"`
}

// GetDefaultSubnetLimits returns the limits of a file that specifies none.
func GetDefaultSubnetLimits() SubnetLimits { return SubnetLimits{PerAddress: 1, PerSubnet: 2} }

// Policy returns the policy that verifies this network's checkpoints.
func (c *Config) Policy() commitment.Policy {
	return commitment.Policy{
		NetworkID: c.ID, SignerSets: c.SignerSets, Rotations: c.SignerRotations, Roots: c.Roots, Lease: c.Lease,
	}
}

// ComputeTargetCopies returns TargetCopies if it is set. Otherwise it returns the
// smallest count from 16 up for which blockCount × 0.3^count is below 0.01.
func (c *Config) ComputeTargetCopies(blockCount uint64) int {
	if c.TargetCopies != 0 {
		return c.TargetCopies
	}
	copyCount := minAutomaticCopies
	for float64(blockCount)*math.Pow(outageFraction, float64(copyCount)) >= maxExpectedUnreachable {
		copyCount++
	}
	return copyCount
}
