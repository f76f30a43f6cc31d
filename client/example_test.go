package client_test

import (
	"context"
	"errors"
	"fmt"
	"log"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/network"
)

func ExampleClient_FetchRange() {
	config, err := network.Load("network.json")
	if err != nil {
		log.Fatal(err)
	}
	mesh, err := client.New(config, client.Options{StateFile: "peers.json"})
	if err != nil {
		log.Fatal(err)
	}
	defer mesh.Close()
	for piece, err := range mesh.FetchRange(context.Background(), content.KindReceipts, 1000, 1999) {
		switch {
		case errors.Is(err, client.ErrNotYetAvailable):
			fmt.Println("reached the end of the ledger")
		case err != nil:
			fmt.Println(err)
		default:
			fmt.Println(piece.Number, len(piece.Receipts))
		}
	}
}
