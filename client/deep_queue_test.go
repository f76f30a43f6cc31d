package client_test

import (
	"testing"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/testutil/netsim"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
)

// measureInboundSize returns the bytes that pass link for block 1, after a new client's header fetch at an unlimited rate.
func measureInboundSize(t *testing.T, mesh *testmesh.Mesh, link netsim.Config) int {
	host := mesh.AllocateHost()
	mesh.SetLink(host, netsim.Config{RTT: link.RTT})
	reader, err := client.New(mesh.Config, client.Options{WrapSocket: mesh.NewSocketWrapper(host)})
	testmesh.RequireNoError(t, err)
	defer func() { _ = reader.Close() }()
	testmesh.RequireNoError(t, fetchHeader(t, reader, 0))
	mesh.SetLink(host, link)
	_, err = reader.Fetch(t.Context(), content.KindBlock, content.ByNumber(1))
	testmesh.RequireNoError(t, err)
	_, downlink := mesh.GetLinkCounters(host)
	return int(downlink.OfferedBytes - downlink.DroppedBytes)
}

// Duplicates depend on the order of replies, so the test tries many clients and meshes.
func TestBlockIsNotReceivedRepeatedlyBehindDeepQueue(t *testing.T) {
	const blockSize, maxInboundSize, maxMeshCount, maxClientCount = 75_000, 225_000, 20, 20
	link, inboundSize := netsim.MustParse("rtt=80ms,downlink=256kbit,uplink=256kbit,queue=1s"), 0
	for meshIndex := 0; meshIndex < maxMeshCount && inboundSize <= maxInboundSize; meshIndex++ {
		testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
			history := testmesh.NewLedger(t, mesh.Signers, 2, 2, blockSize)
			for _, holder := range mesh.StartNodes(16, nil) {
				holder.StoreRecords(history.State, history.Records...)
			}
			for clientIndex := 0; clientIndex < maxClientCount && inboundSize <= maxInboundSize; clientIndex++ {
				inboundSize = measureInboundSize(t, mesh, link)
			}
		})
	}
	if inboundSize > maxInboundSize {
		t.Errorf("a block of %d bytes took %d inbound bytes, expected at most %d", blockSize, inboundSize, maxInboundSize)
	}
}
