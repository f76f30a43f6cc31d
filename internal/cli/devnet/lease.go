package devnet

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/internal/publish/lease"
	"github.com/nuvola-mesh/nuvola/internal/publish/signer"
)

// initRoots gives the network root keys, and a lease without blocks, which renewLease replaces once the mesh runs.
func (g *group) initRoots() error {
	// Another copy of the file may have rotated the signers. The bridge and the signers store what they followed.
	policy := g.network.Policy()
	names := []string{formatName(RoleBridge, 0)}
	for index := range signerCount {
		names = append(names, formatName(RoleSigner, index))
	}
	for _, name := range names {
		var err error
		if policy, err = signer.LoadPolicy(policy, getDataDirectory(g.Options.Directory, name)); err != nil {
			return err
		}
	}
	lease.RecordPolicy(g.network, policy)
	return lease.InitRoots(g.network, g.Options.Directory, commitment.PinnedTree{}, commitment.DefaultLeaseDuration)
}

// renewLease covers the mesh's final blocks. A failure is an error only if the lease has expired, because
// the root keys may have been replaced or moved.
func (g *group) renewLease(ctx context.Context) error {
	err := g.publishRenewal(ctx)
	if err == nil {
		return nil
	}
	if expiryErr := g.network.Lease.CheckExpiry(time.Now()); expiryErr != nil {
		return fmt.Errorf("%w, and its renewal failed: %w", expiryErr, err)
	}
	fmt.Fprintf(g.Options.Progress, "the signer lease was not renewed: %v\n", err)
	return ctx.Err()
}

func (g *group) publishRenewal(ctx context.Context) error {
	keys, err := lease.LoadKeys(lease.ListRootDirectories(g.Options.Directory))
	if err != nil {
		return err
	}
	mesh, err := lease.OpenMesh(g.network, nil)
	if err != nil {
		return err
	}
	defer mesh.Close()
	sample := mesh.QueryAll(ctx)
	proposal, err := mesh.ProposeRenewal(ctx, sample, commitment.DefaultLeaseDuration, io.Discard)
	if err != nil {
		return err
	}
	if err := proposal.Sign(keys); err != nil {
		return err
	}
	_, err = mesh.PublishRenewal(ctx, sample, proposal, g.getNetworkFile())
	return err
}
