package replay

import (
	"crypto/x509"
	"errors"
	"io"
	"log"
	"math/rand/v2"
	"net/http"
	"net/http/httputil"
	"net/netip"
	"net/url"
	"path/filepath"
	"slices"

	"github.com/nuvola-mesh/nuvola/internal/cli/devnet"
	"github.com/nuvola-mesh/nuvola/internal/lab/kernelnet"
	"github.com/nuvola-mesh/nuvola/internal/lab/link"
	"github.com/nuvola-mesh/nuvola/internal/testutil/netsim"
)

// maxIdleUpstreamCount is the number of requests that a gateway runs at once.
const maxIdleUpstreamCount = 128

// entryProxies are the HTTPS reverse proxies that operators put in front of entry
// nodes. Clients reach them over the kernel's TCP, through emulated links.
type entryProxies struct {
	network *kernelnet.Network
	servers []*kernelnet.HTTPSServer
	urls    []string
	links   []*link.Link
	roots   *x509.CertPool
}

// start gives each proxy the path of clientLink, and the uplink of a stable node.
func (p *entryProxies) start(
	networkFile string, entryURLs []string, clientLink netsim.Config, drivers link.Drivers,
) (err error) {
	if len(entryURLs) == 0 {
		return errors.New("the network file has no entry_urls")
	}
	if p.network, err = kernelnet.New(kernelnet.Config{MTU: clientLink.MTU}); err != nil {
		return err
	}
	proxyLink := clientLink.GetPath()
	proxyLink.Uplink, proxyLink.IsField = netsim.StableUplink, clientLink.IsField
	for index, entryURL := range entryURLs {
		target, err := url.Parse(entryURL)
		if err != nil {
			return err
		}
		proxy := httputil.NewSingleHostReverseProxy(target)
		proxy.Transport, proxy.FlushInterval = &http.Transport{MaxIdleConnsPerHost: maxIdleUpstreamCount}, -1
		proxy.ErrorLog = log.New(io.Discard, "", 0) // The client sees the failure.
		random := rand.New(rand.NewPCG(uint64(index), 2))
		p.links = append(p.links, drivers.NewLink(proxyLink.DrawNodeLink(random), random.Uint64()))
		server, err := p.network.AddServer(kernelnet.Attachment{
			Link: p.links[index], PublicAddress: findEntryAddress(networkFile, target),
		}).StartHTTPSServer(proxy)
		if err != nil {
			return err
		}
		p.servers, p.urls = append(p.servers, server), append(p.urls, server.URL.String())
	}
	p.roots = kernelnet.CollectCertificates(p.servers...)
	return nil
}

// findEntryAddress returns the address that selects the region of an entry node.
// In a devnet, that is the node's UDP address and not the address in its URL.
func findEntryAddress(networkFile string, entryURL *url.URL) netip.Addr {
	text := entryURL.Host
	if manifest, err := devnet.LoadManifest(filepath.Dir(networkFile)); err == nil {
		for _, process := range manifest.Processes {
			if slices.Contains(process.Argv, entryURL.Host) {
				text = process.Address
			}
		}
	}
	address, _ := netip.ParseAddrPort(text) // A host name is in the default region.
	return address.Addr()
}

func (p *entryProxies) close() (err error) {
	for _, server := range p.servers {
		err = errors.Join(err, server.Close())
	}
	if p.network != nil {
		p.network.Close()
	}
	return err
}
