package network

import (
	"encoding/hex"
	"errors"
	"fmt"

	"github.com/nuvola-mesh/nuvola/commitment"
)

type rootKeysDocument struct {
	Threshold int      `json:"threshold"`
	Keys      []string `json:"keys"`
}

// RequireLease returns an error that matches commitment.ErrNoRootKeys if the file predates leases.
func (c *Config) RequireLease() error {
	if c.Lease != nil {
		return nil
	}
	return fmt.Errorf(
		"%w: get a current file from the network's operator, who adds them with 'nuvola network init-root'",
		commitment.ErrNoRootKeys,
	)
}

// SetPolicy records the lease, the root keys and the rotations of policy, which derives from c.Policy.
func (c *Config) SetPolicy(policy commitment.Policy) {
	c.Roots = policy.Roots
	c.Lease = policy.Lease
	c.SignerRotations = policy.Rotations
}

// parseLease verifies the fields root_keys and lease. It requires the signer sets and the rotations.
func (c *Config) parseLease(roots *rootKeysDocument, leaseText string) (err error) {
	switch {
	case roots == nil && leaseText == "":
		return nil
	case roots == nil:
		return errors.New(`field "root_keys" is missing, which "lease" requires`)
	case leaseText == "":
		return errors.New(`field "lease" is missing, which "root_keys" requires`)
	}
	if c.Roots, err = parseSignerSet(signerSetDocument{Threshold: roots.Threshold, Keys: roots.Keys}); err == nil {
		err = c.Roots.Validate()
	}
	if err != nil {
		return fmt.Errorf("root_keys: %w", err)
	}
	if err := c.adoptLeaseText(leaseText); err != nil {
		return fmt.Errorf("lease: %w", err)
	}
	return nil
}

func (c *Config) adoptLeaseText(text string) error {
	lease, err := decodeLeaseText(text)
	if err != nil {
		return err
	}
	policy, err := c.Policy().AdoptLease(lease)
	if err != nil {
		return err
	}
	// An edit of signer_sets, or an older lease, would otherwise be without effect and without a message.
	isSuperseded := !lease.IsRotated || len(policy.ListRotationsFrom(policy.ComputeCurrentID())) > 0
	if policy.LacksRotations() && isSuperseded {
		return fmt.Errorf("version %d is for signer set %v, but signer_sets and signer_rotations end with set %v",
			lease.Version, policy.ComputeCurrentID(), policy.WithoutLease().ComputeCurrentID())
	}
	c.Lease = lease
	return nil
}

func decodeLeaseText(text string) (*commitment.Lease, error) {
	data, err := decodeHex(text)
	if err != nil {
		return nil, err
	}
	return commitment.DecodeLease(data)
}

// leaseDocument is a file that is passed between the holders of root keys to collect their signatures.
type leaseDocument struct {
	Version int    `json:"version"`
	Lease   string `json:"lease"`
}

// LoadLeaseFile reads the file at path. Policy.CheckLeaseProposal verifies the result.
func LoadLeaseFile(path string) (*commitment.Lease, error) {
	return loadFile("lease file", path, func(data []byte) (*commitment.Lease, error) {
		var document leaseDocument
		if _, err := decodeDocument("lease file", data, &document); err != nil {
			return nil, err
		}
		return decodeLeaseText(document.Lease)
	})
}

// SaveLeaseFile atomically replaces the file at path.
func SaveLeaseFile(path string, lease *commitment.Lease) error {
	return saveDocument(path, leaseDocument{FormatVersion, hex.EncodeToString(lease.Encode())})
}
