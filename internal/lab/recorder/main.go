// Command recorder supplies the observations of test/promises as JSON lines. It judges nothing.
//
//	recorder ledger SETTINGS_FILE BLOCK_COUNT   every variant of the blocks of a devnet's source
//	recorder replay NETWORK_FILE                the results of the requests on standard input
//	recorder census DATA_DIRECTORY...           the digests of the records on those disks
package main

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"log"
	"os"
	"sync"
	"time"

	"github.com/nuvola-mesh/nuvola/ledger"
)

// object is one line of the output.
type object map[string]any

var outputMutex sync.Mutex

func main() {
	err := errors.New("usage: recorder ledger|replay|census ARGUMENT")
	switch arguments := os.Args[1:]; {
	case len(arguments) == 3 && arguments[0] == "ledger":
		err = writeLedger(context.Background(), arguments[1], arguments[2])
	case len(arguments) == 2 && arguments[0] == "replay":
		err = replayRequests(arguments[1])
	case len(arguments) >= 2 && arguments[0] == "census":
		err = writeCensus(arguments[1:])
	}
	if err != nil {
		log.Fatal(err)
	}
}

func writeObject(line object) {
	outputMutex.Lock()
	defer outputMutex.Unlock()
	if err := json.NewEncoder(os.Stdout).Encode(line); err != nil {
		log.Fatal(err)
	}
}

// computeDigest returns the first 12 bytes of the SHA-256 of data in hexadecimal, or "" for nil.
func computeDigest(data []byte) string {
	if data == nil {
		return ""
	}
	sum := sha256.Sum256(data)
	return hex.EncodeToString(sum[:12])
}

func describeBlock(block ledger.Block) object {
	return object{"header": computeDigest(block.Header), "body": computeDigest(block.Body), "receipts": computeDigest(block.Receipts)}
}

func toUnixSeconds(at time.Time) float64 { return float64(at.UnixMicro()) / 1e6 }
