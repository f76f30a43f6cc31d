// Command nuvola runs the nodes, signers, bridges and clients of a Nuvola
// History Mesh. See docs/cli.md.
package main

import (
	"os"

	"github.com/nuvola-mesh/nuvola/internal/cli"
)

func main() {
	os.Exit(cli.Execute(cli.NewNuvolaCommand()))
}
