package gateway

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/nuvola-mesh/nuvola/content"
)

// parseDerivedPath parses BLOCK/INDEX.
func parseDerivedPath(kind content.Kind, argument string) (key content.Key, err error) {
	block, index, _ := strings.Cut(argument, "/")
	if key, _, err = parsePiecePath(content.KindBlock.String(), block); err != nil {
		return key, err
	}
	key.Kind = kind
	if key.Index, err = strconv.ParseUint(index, 10, 64); err != nil {
		return key, fmt.Errorf("transaction index or bucket query is %.40q, expected a decimal integer of at least 0", index)
	}
	return key, nil
}
