// Package era reads and writes era1 and ere archives, as specified in the
// repository eth-clients/e2store-format-specs. An archive holds up to 8,192
// consecutive blocks as a sequence of entries. All integers are little-endian.
//
//	entry = type (2 bytes) | length (4) | zero (2) | data (length)
//	era1  = version | (header | body | receipts | difficulty)+ | accumulator | index
//	ere   = version | header+ | body+ | receipts* | proof* | difficulty* | accumulator? | index
//	index = first number (8) | offsets (8 each) | offsets per block (8, ere only) | block count (8)
//
// Headers, bodies and receipts are RLP in Snappy frames. era1 receipts include
// blooms; ere receipts use the encoding of package ledger. Offsets are relative
// to the start of the index entry. An era1 index points to headers only, an ere
// index to every entry of a block. An ere archive is written with total difficulties and
// an accumulator only if it contains proof-of-work blocks, and is read with or
// without each. Proof entries are neither read nor written.
//
// A Reader is safe for concurrent use. A Writer is not.
package era

import (
	"fmt"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
)

// EpochSize is the number of blocks in a full archive. An archive starts at a
// multiple of it.
const EpochSize = 8192

// Format is an archive format. Its value is the file extension without the dot.
type Format string

// The supported formats.
const (
	FormatEra1 Format = "era1"
	FormatEre  Format = "ere"
)

// formerEreExtension is the first name of ere, under which archives are still published.
const formerEreExtension = "erae"

// ParseFormat parses a format name, ignoring letter case and surrounding space.
func ParseFormat(text string) (Format, error) {
	format := Format(strings.ToLower(strings.TrimSpace(text)))
	if format != FormatEra1 && format != FormatEre {
		return "", fmt.Errorf("unknown archive format %q: expected era1 or ere", text)
	}
	return format, nil
}

// DetectFormat returns the format that the extension of path names. It reports
// false for other extensions and for hidden files, such as the "._" metadata
// files that macOS puts beside copies.
func DetectFormat(path string) (Format, bool) {
	extension := strings.TrimPrefix(filepath.Ext(path), ".")
	if strings.EqualFold(extension, formerEreExtension) {
		extension = string(FormatEre)
	}
	format, err := ParseFormat(extension)
	return format, err == nil && !isHidden(path)
}

func isHidden(path string) bool { return strings.HasPrefix(filepath.Base(path), ".") }

// FormatFileName returns the conventional name of the archive that summary
// describes.
func FormatFileName(format Format, networkName string, summary *Summary) string {
	epoch := summary.FirstNumber / EpochSize
	if format == FormatEra1 {
		return fmt.Sprintf("%s-%05d-%x.era1", networkName, epoch, summary.Accumulator[:4])
	}
	return fmt.Sprintf("%s-%05d-%x-noproofs.ere", networkName, epoch, summary.LastHash().Bytes()[:4])
}

// fileNamePattern captures the epoch of a conventional file name.
var fileNamePattern = regexp.MustCompile(`-(\d{5,})-[[:xdigit:]]+[-.]`)

// ParseEpoch returns the epoch in the file name of an archive.
func ParseEpoch(path string) (uint64, error) {
	match := fileNamePattern.FindStringSubmatch(filepath.Base(path))
	if match == nil {
		return 0, fmt.Errorf("archive %s: expected a name of the form NETWORK-EPOCH-HASH", path)
	}
	return strconv.ParseUint(match[1], 10, 64)
}
