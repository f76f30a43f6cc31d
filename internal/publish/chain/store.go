package chain

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/internal/base/atomicfile"
)

const (
	hashesFileName = "chain-hashes"
	rootsFileName  = "chain-tile-roots"
	prefixFileName = "chain.json"
	formatVersion  = 1
	hashSize       = uint64(len(commitment.Hash{}))
)

var errCorrupt = errors.New("corrupt file")

// Prefix identifies the first Size final blocks of a chain.
type Prefix struct {
	Size uint64          `json:"size"`
	Root commitment.Hash `json:"root"`
}

type prefixDocument struct {
	Version int `json:"version"`
	Prefix
	Head knownHead `json:"head,omitzero"`
}

// LoadPrefix reads the file that Prefix.Save wrote. A missing file yields the
// empty prefix.
func LoadPrefix(path string) (Prefix, error) {
	document, err := loadDocument(path)
	return document.Prefix, err
}

func loadDocument(path string) (document prefixDocument, _ error) {
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return prefixDocument{Prefix: Prefix{Root: commitment.ComputeRoot(nil)}}, nil
	}
	if err != nil {
		return document, err
	}
	if err := json.Unmarshal(data, &document); err != nil {
		return document, fmt.Errorf("%w %s: %w", errCorrupt, path, err)
	}
	if document.Version < 1 {
		return document, fmt.Errorf("%w %s: the format version is missing or below 1", errCorrupt, path)
	}
	// The files of a later release must not be overwritten.
	if document.Version != formatVersion {
		return document, fmt.Errorf("%s has format version %d, expected %d", path, document.Version, formatVersion)
	}
	return document, nil
}

// Save durably replaces the file at path.
func (p Prefix) Save(path string) error {
	return prefixDocument{Version: formatVersion, Prefix: p}.writeFile(path)
}

func (d prefixDocument) writeFile(path string) error {
	data, err := json.Marshal(d)
	if err != nil {
		return err
	}
	return atomicfile.Write(path, append(data, '\n'), 0o644)
}

// HasStoredChain reports whether a follower has stored blocks in directory.
func HasStoredChain(directory string) bool {
	_, err := os.Stat(filepath.Join(directory, prefixFileName))
	return directory != "" && err == nil
}

// hashFile is an array of hashes on disk.
type hashFile struct{ *os.File }

func openHashFile(directory, name string) (hashFile, error) {
	file, err := os.OpenFile(filepath.Join(directory, name), os.O_RDWR|os.O_CREATE, 0o644)
	return hashFile{file}, err
}

func (f hashFile) readHashes(first, end uint64) ([]commitment.Hash, error) {
	info, err := f.Stat()
	if err != nil {
		return nil, err
	}
	if count := uint64(info.Size()) / hashSize; count < end {
		return nil, fmt.Errorf("%w %s: has %d hashes, expected at least %d", errCorrupt, f.Name(), count, end)
	}
	data := make([]byte, (end-first)*hashSize)
	if _, err := f.ReadAt(data, int64(first*hashSize)); err != nil {
		return nil, err
	}
	return commitment.SplitHashes(data), nil
}

func (f hashFile) writeHashes(first uint64, hashes []commitment.Hash) error {
	data := commitment.AppendHashes(make([]byte, 0, uint64(len(hashes))*hashSize), hashes)
	_, err := f.WriteAt(data, int64(first*hashSize))
	return err
}

// store holds the files that the package comment describes.
type store struct {
	prefixPath    string
	hashes, roots hashFile
	// committed and head are durable. loadTree and commitTree set them.
	committed *commitment.Tree
	head      knownHead
}

func openStore(directory string) (*store, error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	hashes, err := openHashFile(directory, hashesFileName)
	if err != nil {
		return nil, err
	}
	roots, err := openHashFile(directory, rootsFileName)
	if err != nil {
		return nil, errors.Join(err, hashes.Close())
	}
	return &store{prefixPath: filepath.Join(directory, prefixFileName), hashes: hashes, roots: roots, committed: new(commitment.Tree)}, nil
}

// loadTree reads only the tile roots and the recent hashes, and verifies them
// against the committed root.
func (s *store) loadTree() (*commitment.Tree, error) {
	prefix, err := loadDocument(s.prefixPath)
	if err != nil {
		return nil, err
	}
	firstRecentTile := commitment.ComputeFirstRecentTile(prefix.Size)
	roots, err := s.roots.readHashes(0, firstRecentTile)
	if err != nil {
		return nil, err
	}
	hashes, err := s.hashes.readHashes(firstRecentTile*commitment.TileSize, prefix.Size)
	if err != nil {
		return nil, err
	}
	tree := new(commitment.Tree).AppendTileRoots(roots).Append(hashes)
	if tree.Root() != prefix.Root {
		return nil, fmt.Errorf("%w: stored hashes have root %s, but %s has %s", errCorrupt, tree.Root(), s.prefixPath, prefix.Root)
	}
	s.committed, s.head = tree, prefix.Head
	return tree, nil
}

// appendHashes writes hashes after those of tree and returns the extended tree.
// A restart ignores them until commitTree.
func (s *store) appendHashes(tree *commitment.Tree, hashes []commitment.Hash) (*commitment.Tree, error) {
	next := tree.Append(hashes)
	firstTile := tree.Size() / commitment.TileSize
	roots := make([]commitment.Hash, next.Size()/commitment.TileSize-firstTile)
	for offset := range roots {
		roots[offset], _ = next.GetTileRoot(firstTile + uint64(offset))
	}
	return next, wrapWriteError(errors.Join(s.hashes.writeHashes(tree.Size(), hashes), s.roots.writeHashes(firstTile, roots)))
}

func (s *store) commitTree(tree *commitment.Tree, head knownHead) error {
	err := errors.Join(s.hashes.Sync(), s.roots.Sync())
	if err == nil {
		err = prefixDocument{formatVersion, Prefix{tree.Size(), tree.Root()}, head}.writeFile(s.prefixPath)
	}
	if err == nil {
		s.committed, s.head = tree, head
	}
	return wrapWriteError(err)
}

func wrapWriteError(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w: %w", ErrWriteFailed, err)
}
