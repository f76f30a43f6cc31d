//go:build unix

package test

import (
	"bytes"
	"context"
	"encoding/hex"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/commitment/commitmenttest"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/cli/devnet"
	"github.com/nuvola-mesh/nuvola/internal/publish/bridge"
	"github.com/nuvola-mesh/nuvola/internal/publish/lease"
	"github.com/nuvola-mesh/nuvola/internal/publish/signer"
	"github.com/nuvola-mesh/nuvola/network"
	"github.com/nuvola-mesh/nuvola/test/harness"
)

func loadNetworkFile(t *testing.T, path string) *network.Config {
	t.Helper()
	config, err := network.Load(path)
	requireNoError(t, err)
	return config
}

func renewLease(t *testing.T, networkFile string, flagLists ...[]string) harness.Result {
	return harness.Run(
		t,
		append([]string{"network", "renew", "--network", networkFile}, slices.Concat(flagLists...)...)...)
}

// waitForLeaseStatus waits until every signer and the bridge report version, and a warning with expectedText or none.
func waitForLeaseStatus(t *testing.T, mesh *harness.Devnet, version uint32, expectedText string) {
	t.Helper()
	isExpected := func(status signer.LeaseStatus) bool {
		return status.Version == version && strings.Contains(status.Warning, expectedText) &&
			(status.Warning == "") == (expectedText == "")
	}
	manifest := mesh.LoadManifest(t)
	harness.WaitUntil(t, fmt.Sprintf("the signers and the bridge report lease %d", version), func() bool {
		var bridgeStatus bridge.Status
		err := devnet.FetchStatus(t.Context(), manifest.SelectRole(devnet.RoleBridge)[0].StatusURL(), &bridgeStatus)
		return err == nil && isExpected(bridgeStatus.Lease) &&
			!slices.ContainsFunc(manifest.SelectRole(devnet.RoleSigner), func(process devnet.Process) bool {
				var status signer.Status
				return devnet.FetchStatus(t.Context(), process.StatusURL(), &status) != nil || !isExpected(status.Lease)
			})
	})
}

func TestLeaseCommands(t *testing.T) {
	t.Parallel()
	const blockCount = 20
	mesh := harness.StartDevnet(
		t,
		strings.Fields(
			fmt.Sprintf("--nodes 8 --blocks %d --block-size 3kB --live-block-size 3kB --block-interval 1s", blockCount),
		)...)
	shipped := loadNetworkFile(t, mesh.NetworkFile)
	if shipped.Lease.Size() < blockCount {
		t.Fatalf("the devnet's lease covers %d blocks, expected at least %d", shipped.Lease.Size(), blockCount)
	}
	t.Run("bad input changes nothing", func(t *testing.T) { checkRefusedRenewals(t, mesh) })
	t.Run("missed renewal", func(t *testing.T) { checkMissedRenewal(t, mesh, shipped) })
	t.Run("offline succession of the root keys", func(t *testing.T) { checkRootSuccession(t, mesh, shipped) })
}

func checkRefusedRenewals(t *testing.T, mesh *harness.Devnet) {
	before, err := os.ReadFile(mesh.NetworkFile)
	requireNoError(t, err)
	directory, config := t.TempDir(), loadNetworkFile(t, mesh.NetworkFile)
	listRoots := func(indexes ...int) []string { return listRootFlags(mesh.NetworkFile, indexes...) }
	saveLease := func(name string, saved *commitment.Lease) []string {
		requireNoError(t, network.SaveLeaseFile(filepath.Join(directory, name), saved))
		return []string{"--lease", filepath.Join(directory, name)}
	}
	stranger, damaged := filepath.Join(directory, "stranger"), filepath.Join(directory, "damaged")
	for _, created := range []string{stranger, damaged} {
		harness.MustRun(t, "network", "create-root-key", "--root-dir", created)
	}
	requireNoError(t, os.Truncate(filepath.Join(damaged, lease.KeyFileName), 40))
	mistyped, older := *config.Lease, *config.Lease
	mistyped.Version++
	older.Version--
	for expectedText, flags := range map[string][]string{
		"it has 1 of 2 signatures of the root keys": listRoots(0, 0),
		"stranger/root.key is not a root key":       append(listRoots(0, 1), "--root-dir", stranger),
		"damaged/root.key: expected a PEM block":    append(listRoots(0, 1), "--root-dir", damaged),
		"absent/root.key: no such file":             append(listRoots(0, 1), "--root-dir", filepath.Join(directory, "absent")),
		"mistyped: the lease is not signed":         saveLease("mistyped", &mistyped),
		"older: the lease is not newer":             saveLease("older", &older),
		"foreign: the lease is for another network": saveLease("foreign", commitmenttest.NewSigners(1).RotateRoots(2).Network.Lease),
	} {
		assertFailure(t, renewLease(t, mesh.NetworkFile, flags), 1, expectedText)
	}
	assertFailure(t, harness.Run(t, "network", "init-root", "--network", mesh.NetworkFile), 1, "already has root keys")

	unreachable, editedFile := *config, filepath.Join(directory, "edited.json")
	unreachable.Bootnodes, unreachable.Seeds, unreachable.EntryURLs = nil, nil, nil
	requireNoError(t, unreachable.Save(editedFile))
	assertFailure(t, renewLease(t, editedFile, listRoots(0, 1)), 1, "no seed, bootnode or entry node")

	// Each of these signers shows that leaked keys have signed the mesh's tree.
	for _, dissenter := range []http.HandlerFunc{
		func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprint(writer, `{}`) },
		func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(http.StatusConflict) },
	} {
		server := httptest.NewServer(dissenter)
		defer server.Close()
		contradicted := *config
		contradicted.SignerURLs = []string{server.URL}
		requireNoError(t, contradicted.Save(editedFile))
		assertFailure(t, renewLease(t, editedFile, listRoots(0, 1)), 1, "1 signers lack the mesh's")
	}
	if after, _ := os.ReadFile(mesh.NetworkFile); !bytes.Equal(after, before) {
		t.Error("a refused command changed the network file")
	}
	waitForLeaseStatus(t, mesh, config.Lease.Version, "")
}

func checkMissedRenewal(t *testing.T, mesh *harness.Devnet, shipped *network.Config) {
	roots := listRootFlags(mesh.NetworkFile, 1, 2)
	assertFailure(t, renewLease(t, mesh.NetworkFile, roots, []string{"--valid-for", "3s"}), 0, "published: 8 nodes")
	expiring := loadNetworkFile(t, mesh.NetworkFile).Lease
	waitForLeaseStatus(t, mesh, expiring.Version, "expired at")

	// This wallet learns the short lease from the mesh, and is never restarted.
	wallet, err := client.New(shipped, client.Options{})
	requireNoError(t, err)
	defer wallet.Close()
	fetchBlock := func(number uint64) error {
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		_, err := wallet.Fetch(ctx, content.KindBlock, content.ByNumber(number))
		return err
	}
	requireNoError(t, fetchBlock(0))
	requireNoError(t, fetchBlock(expiring.Size()-1))
	if err := fetchBlock(
		expiring.Size(),
	); err == nil ||
		!strings.Contains(err.Error(), fmt.Sprint("lease has expired: version ", expiring.Version)) {
		t.Errorf(
			"the first block beyond the lease gives error %v, expected one that names lease %d",
			err,
			expiring.Version,
		)
	}
	assertFailure(
		t,
		harness.Run(t, "get", "header", "latest", "--network", mesh.NetworkFile, "--timeout", "3s"),
		4,
		"lease has expired",
	)

	assertFailure(t, renewLease(t, mesh.NetworkFile, roots), 0, "published: 8 nodes")
	requireNoError(t, fetchBlock(expiring.Size()))
	waitForLeaseStatus(t, mesh, expiring.Version+1, "")
}

func checkRootSuccession(t *testing.T, mesh *harness.Devnet, shipped *network.Config) {
	directory := t.TempDir()
	leaseFlags, offlineFile := []string{
		"--lease",
		filepath.Join(directory, "lease.json"),
	}, filepath.Join(
		directory,
		"network.json",
	)
	offline := *shipped
	offline.Bootnodes, offline.Seeds, offline.EntryURLs, offline.SignerURLs = nil, nil, nil, nil
	requireNoError(t, offline.Save(offlineFile))
	var newKeys []string
	for _, created := range lease.ListRootDirectories(directory) {
		newKeys = append(
			newKeys,
			strings.TrimSpace(harness.MustRun(t, "network", "create-root-key", "--root-dir", created).Stdout),
		)
	}
	signOffline := func(rootFlags []string) harness.Result {
		return renewLease(t, offlineFile, leaseFlags, rootFlags, []string{"--no-publish"})
	}
	assertFailure(
		t,
		renewLease(t, mesh.NetworkFile, leaseFlags, []string{"--new-root-key", strings.Join(newKeys, ",")}),
		0,
		"0 of 2 signatures of the retiring",
	)
	assertFailure(t, signOffline(listRootFlags(offlineFile, 0, 1)), 0, "0 of 2 signatures of the retiring")
	assertFailure(t, signOffline(listRootFlags(mesh.NetworkFile, 0)), 0, "1 of 2 signatures of the retiring")
	assertFailure(t, signOffline(listRootFlags(mesh.NetworkFile, 2)), 0, "0 of 2 signatures of the new")
	assertFailure(t, signOffline(listRootFlags(offlineFile, 0, 1)), 0, "the lease has all signatures")
	for range 2 {
		assertFailure(t, renewLease(t, mesh.NetworkFile, leaseFlags), 0, "published: 8 nodes")
	}
	assertFailure(t, renewLease(t, mesh.NetworkFile, listRootFlags(mesh.NetworkFile, 0, 1)), 1, "is not a root key")

	// A file from before the succession takes the next version from the mesh.
	requireNoError(t, shipped.Save(offlineFile))
	assertFailure(t, renewLease(t, offlineFile, listRootFlags(offlineFile, 1, 2)), 0, "published: 8 nodes")
	waitForLeaseStatus(t, mesh, commitment.VersionsPerRootSet+2, "")
	harness.MustRun(t, "network", "refresh", "--network", mesh.NetworkFile)
	if refreshed := loadNetworkFile(
		t,
		mesh.NetworkFile,
	); refreshed.Lease.Version != commitment.VersionsPerRootSet+2 ||
		hex.EncodeToString(refreshed.Roots.Keys[0]) != newKeys[0] {
		t.Errorf(
			"the refreshed file has lease %d and root key %x, expected the mesh's",
			refreshed.Lease.Version,
			refreshed.Roots.Keys[0],
		)
	}
}

func TestNetworkWithoutRootKeysGetsThem(t *testing.T) {
	t.Parallel()
	const blockCount = 20
	mesh := harness.StartDevnet(t, formatStaticFlags(8, blockCount)...)
	original := loadNetworkFile(t, mesh.NetworkFile)
	original.SetPolicy(original.Policy().WithoutLease())
	copied := filepath.Join(t.TempDir(), "network.json")
	requireNoError(t, original.Save(copied))
	assertFailure(t, renewLease(t, copied, listRootFlags(copied, 0, 1)), 1, "nuvola network init-root")
	assertFailure(t, harness.Run(t, "network", "init-root", "--network", copied), 0, "8 nodes already have a lease")
	if config := loadNetworkFile(t, copied); config.ID != original.ID || config.Lease.Size() != blockCount {
		t.Errorf(
			"init-root gives network %v and a lease of %d blocks, expected %v and %d",
			config.ID,
			config.Lease.Size(),
			original.ID,
			blockCount,
		)
	}

	// The devnet's directory becomes that of the previous release.
	harness.MustRun(t, "devnet", "down", "--dir", mesh.Directory)
	requireNoError(t, original.Save(mesh.NetworkFile))
	stored, _ := filepath.Glob(filepath.Join(mesh.Directory, "data", "*", "lease*"))
	for _, path := range append(stored, lease.ListRootDirectories(mesh.Directory)...) {
		requireNoError(t, os.RemoveAll(path))
	}
	harness.MustRun(t, mesh.FormatUpArguments("--detach")...)
	if size := loadNetworkFile(t, mesh.NetworkFile).Lease.Size(); size != blockCount {
		t.Errorf("the restarted devnet's lease covers %d blocks, expected %d", size, blockCount)
	}
	assertAllSaved(t, mesh.NetworkFile, blockCount)
}
