// Command fetch shows how to use the client package. It prints the
// transactions of one verified block:
//
//	go run ./examples/fetch NETWORK_FILE NUMBER|HASH|latest
package main

import (
	"context"
	"fmt"
	"log"
	"os"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/ledger"
	"github.com/nuvola-mesh/nuvola/network"
)

func main() {
	if len(os.Args) != 3 {
		log.Fatal("usage: fetch NETWORK_FILE NUMBER|HASH|latest")
	}
	if err := printTransactions(os.Args[1], os.Args[2]); err != nil {
		log.Fatal(err)
	}
}

func printTransactions(networkFile, block string) error {
	reference, err := content.ParseReference(block)
	if err != nil {
		return err
	}
	config, err := network.Load(networkFile)
	if err != nil {
		return err
	}
	mesh, err := client.New(config, client.Options{})
	if err != nil {
		return err
	}
	defer mesh.Close()

	piece, err := mesh.Fetch(context.Background(), content.KindBody, reference)
	if err != nil {
		return err
	}
	body, err := ledger.DecodeBody(piece.Body)
	if err != nil {
		return err
	}
	fmt.Printf("block %d, hash %v, finalized: %t\n", piece.Number, piece.Hash, piece.Finalized)
	for _, transaction := range body.Transactions {
		fmt.Println(transaction.Hash())
	}
	return nil
}
