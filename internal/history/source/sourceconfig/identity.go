package sourceconfig

import (
	"fmt"
	"path/filepath"
	"strings"
)

// GetIdentity returns text that differs between any two sources, in whichever
// working directory they are named. It may hold credentials.
func (c Config) GetIdentity() (string, error) {
	kind, location := c.splitSpec()
	path, isURLFile := strings.CutPrefix(location, urlFilePrefix)
	var err error
	switch {
	case kind == kindSynthetic:
		location = fmt.Sprint(c.formatLedgerArguments(), c.formatPhaseArguments(), c.HasTransfers, c.RecentCount)
	case kind == kindEra:
		location, err = filepath.Abs(expandHome(location))
	case isURLFile:
		location, err = readURLFile(path)
	}
	return kind + ":" + location, err
}
