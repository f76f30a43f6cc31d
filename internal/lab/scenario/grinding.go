package scenario

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"net/netip"
	"runtime"

	"golang.org/x/sync/errgroup"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/cli/devnet"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

const (
	// Chosen IDs use the /24 subnets of the devnet's /16 from firstChosenSubnet on,
	// above those of any devnet, and as many hosts of each as the subnet limit admits.
	firstChosenSubnet    = 50
	chosenHostsPerSubnet = 2
	maxChosenCount       = 400
)

// crowd is the nodes with chosen IDs around one record.
type crowd struct {
	name      string
	id        content.ID
	contacts  []wire.Contact
	processes []*Process
}

func grindKey(ctx context.Context, position, radius uint64) (ed25519.PrivateKey, error) {
	for ctx.Err() == nil {
		publicKey, key, err := ed25519.GenerateKey(nil)
		if err != nil || content.NodeID([ed25519.PublicKeySize]byte(publicKey)).Position()^position <= radius {
			return key, err
		}
	}
	return nil, ctx.Err()
}

// startCrowd starts count nodes within radius of the record. firstIndex chosen IDs exist already.
func (h *Harness) startCrowd(started *crowd, firstIndex, count int, radius uint64) {
	h.changeProcesses(fmt.Sprintf("add %d chosen IDs around the %s", count, started.name), func(ctx context.Context) error {
		base, templates := netip.MustParseAddrPort(h.ListLive(devnet.RoleNode)[0].Address), make([]devnet.NodeTemplate, count)
		var grinders errgroup.Group
		grinders.SetLimit(max(1, runtime.GOMAXPROCS(0)/4))
		for index := range templates {
			ip := base.Addr().As4()
			ip[2], ip[3] = byte(firstChosenSubnet+(firstIndex+index)/chosenHostsPerSubnet), byte(1+(firstIndex+index)%chosenHostsPerSubnet)
			templates[index].Address = netip.AddrPortFrom(netip.AddrFrom4(ip), base.Port())
			grinders.Go(func() (err error) {
				templates[index].Key, err = grindKey(ctx, started.id.Position(), radius)
				return err
			})
		}
		if err := grinders.Wait(); err != nil {
			return err
		}
		for _, template := range templates {
			started.contacts = append(started.contacts, wire.NewContact([ed25519.PublicKeySize]byte(template.Key.Public().(ed25519.PublicKey)), template.Address))
		}
		added, err := devnet.AddCustomNodes(ctx, h.Options.Directory, templates)
		if err != nil {
			return err
		}
		started.processes = h.addProcesses(added)
		return waitUntilAnswering(ctx, started.processes)
	})
}
