package store

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/base/datadir"
	"github.com/nuvola-mesh/nuvola/internal/storage/store/vfs"
)

const (
	// directoryRole distinguishes a node's directory from a signer's or a bridge's.
	directoryRole = "node"
	// minBlockSize is one disk sector. Some virtual file systems report less.
	minBlockSize = 512
)

// Options configures Open.
type Options struct {
	Directory string   // created if absent
	NetworkID [32]byte // a directory of another network is refused
	Cap       int64    // limit of the directory's allocated and apparent size, in bytes
	// AllowOverCap opens the store for a drain: Cap may be below MinCap and below
	// the current use. The radius and metadata remain writable.
	AllowOverCap bool
	FS           FS // nil selects the operating system
	// IsAuthentic, if set, recovers the records that follow a damaged header in a pack. It must verify
	// a record like one from a peer, and not use the store. A record that it rejects stays in the pack, because
	// it may verify later. Open does not call it; see RepairPacks.
	IsAuthentic func(Record) bool
	// LacksProof, if set, reports whether the record with tag will be replaced by one that is ProofLength
	// bytes longer. That growth lowers the record capacity from the record's first write.
	LacksProof func(tag uint64) bool
}

// Open locks the data directory, loads or creates the node's key and rebuilds the
// index. After ErrCapTooSmall, ErrOverCap or a key error, no file has changed.
func Open(options Options) (*Store, error) {
	return openDirectory(options, func(s *Store) error { return s.loadDirectory(options) })
}

// InitKey returns the node's key. It creates the data directory and the key
// unless they exist, and otherwise changes no file, so Open still finds all damage.
func InitKey(options Options) (ed25519.PrivateKey, error) {
	s, err := openDirectory(options, func(s *Store) error {
		if namesToWrite, err := s.loadKey(); len(namesToWrite) < keyCopyCount {
			return err
		}
		return s.loadDirectory(options)
	})
	if err != nil {
		return nil, err
	}
	return s.privateKey, s.Close()
}

// openDirectory locks and pins the data directory, and then calls load.
func openDirectory(options Options, load func(*Store) error) (*Store, error) {
	pinned, fileSystem := new(vfs.Pinned), options.FS
	if options.FS == nil {
		options.FS, fileSystem = vfs.OS{}, pinned
	}
	size, err := findBlockSize(options.FS, options.Directory)
	if err != nil {
		return nil, err
	}
	minimum := max(MinCap, size.countBytes(minCapBlocks))
	if options.AllowOverCap {
		minimum = 0
	}
	if options.Cap < minimum {
		return nil, fmt.Errorf("%w: %d bytes, the minimum is %d bytes", ErrCapTooSmall, options.Cap, minimum)
	}
	if err := checkDirectoryContent(options.FS, options.Directory); err != nil {
		return nil, fmt.Errorf("data directory %s: %w", options.Directory, err)
	}
	lock, err := datadir.Open(options.Directory, directoryRole, options.NetworkID)
	if err != nil {
		return nil, err
	}
	s := &Store{
		fileSystem:       fileSystem,
		pinned:           pinned,
		unverifiedCounts: make(map[packNumber]int),
		directoryLock:    lock,
		blockSize:        size,
		isAuthentic:      options.IsAuthentic,
		writeLock:        make(chan struct{}, 1),
		catalog: catalog{
			packs:  packTable{byNumber: make(map[packNumber]pack)},
			budget: budget{blockSize: size, capBytes: options.Cap, limitBytes: options.Cap},

			lacksProof:   options.LacksProof,
			proofCharges: make(map[content.ID]int64),
		},
	}
	if err = s.pinDirectory(options.Directory); err == nil {
		err = load(s)
	}
	if err != nil {
		return nil, errors.Join(err, pinned.Close(), lock.Close())
	}
	// This makes a new data directory's own entry durable. It fails if the parent
	// is unreadable or read-only, but then the node did not create that entry.
	_ = options.FS.SyncDirectory(filepath.Dir(s.directory))
	return s, nil
}

// checkDirectoryContent refuses an uninitialized directory that contains anything
// but lost+found and the files of an interrupted initialization.
func checkDirectoryContent(fileSystem FS, directory string) error {
	if _, err := fileSystem.Stat(filepath.Join(directory, datadir.MetadataFileName)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return ignoreNotExist(fileSystem.ListDirectory(directory, func(name string) error {
		if name == datadir.LockFileName || name == "lost+found" || strings.HasPrefix(name, "."+datadir.MetadataFileName) {
			return nil
		}
		return fmt.Errorf("contains %q but no %s: expected an empty directory or a node's data directory",
			name, datadir.MetadataFileName)
	}))
}

// findBlockSize queries path, or its nearest ancestor if path does not exist yet.
func findBlockSize(fileSystem FS, path string) (blockSize, error) {
	size, err := fileSystem.GetBlockSize(path)
	if parent := filepath.Dir(path); errors.Is(err, fs.ErrNotExist) && parent != path {
		return findBlockSize(fileSystem, parent)
	}
	if err != nil {
		return 0, fmt.Errorf("get the block size of %s: %w", path, err)
	}
	return blockSize(max(size, minBlockSize)), nil
}

// loadDirectory performs every read and check before the first write.
func (s *Store) loadDirectory(options Options) error {
	repairs, isKeyNew, err := s.loadKeyAndRadius()
	if err != nil {
		return err
	}
	if s.budget.root, _, err = s.scanRoot(); err != nil {
		return err
	}
	s.index.origin = s.nodeID.Position()
	scan, err := s.scanRecords()
	if err != nil {
		return err
	}
	damagedNearCopies, err := s.scanNearCopies()
	if err != nil {
		return err
	}
	// The repairs and the temporary file of SetRadius need one block each.
	requiredBytes := s.budget.computeUsedBytes() + s.blockSize.countBytes(int64(len(repairs))+1)
	if s.budget.hasPacks {
		requiredBytes = s.budget.computeUsedBytes() + s.budget.computeRemovalHeadroom() + s.blockSize.countBytes(slackBlocks)
	}
	requiredBytes -= s.budget.nearBytes + s.budget.nearDirectoryBytes
	if options.AllowOverCap {
		s.budget.isNearDisabled = true
		s.budget.limitBytes = max(options.Cap, s.budget.recordBytes+s.budget.computeReservedBytes(0))
	} else if requiredBytes > options.Cap {
		return fmt.Errorf("%w: %s needs %d bytes and the cap is %d bytes; raise --cap, or hand records off "+
			"with `nuvola drain --network FILE --data-dir %[2]s --cap %[4]dB`",
			ErrOverCap, options.Directory, requiredBytes, options.Cap)
	}
	// This also makes the deletions of a killed process durable. A node that cannot write must still serve.
	if err := errors.Join(s.removeNearCopies(damagedNearCopies...), s.releaseNearSpace(0)); err != nil && s.budget.computeUsedBytes() > s.budget.limitBytes {
		return fmt.Errorf("%w: delete near copies: %w", ErrOverCap, err)
	}
	if err := s.observeWrite(s.repairDirectory(scan.obsoletePaths, repairs)); err != nil && (isKeyNew || s.index.entryCount == 0 && !s.budget.hasPacks) {
		return err
	}
	if err := errors.Join(s.syncDirectories(), s.pinned.CheckPaths()); err != nil {
		return err
	}
	_ = s.directoryLock.RaiseVersion() // A node that cannot write must still serve. The next Open retries.
	if s.isAuthentic == nil {
		s.RepairPacks()
	}
	return nil
}

// fileRepair is the content for a missing or corrupt key or radius file.
type fileRepair struct {
	name string
	data []byte
}

func (s *Store) loadKeyAndRadius() (repairs []fileRepair, isKeyNew bool, err error) {
	keyNames, err := s.loadKey()
	if err != nil {
		return nil, false, err
	}
	for _, name := range keyNames {
		repairs = append(repairs, fileRepair{name, s.privateKey.Seed()})
	}
	isRadiusValid, err := s.loadRadius()
	if !isRadiusValid {
		repairs = append(repairs, fileRepair{radiusFileName, encodeRadius(s.Radius())})
	}
	return repairs, len(keyNames) == keyCopyCount, err
}

// repairDirectory removes obsolete files and writes missing ones.
func (s *Store) repairDirectory(obsoletePaths []string, repairs []fileRepair) error {
	if err := errors.Join(s.removeObsoleteFiles(obsoletePaths), s.measureRoot(), s.createRecordsDirectory()); err != nil {
		return err
	}
	for _, repair := range repairs {
		if err := s.writeRootFile(repair.name, repair.data); err != nil {
			return err
		}
	}
	return nil
}

// removeObsoleteFiles removes entries of the records directory. One that remains counts against the cap until the next Open.
func (s *Store) removeObsoleteFiles(paths []string) (err error) {
	for _, path := range paths {
		s.pinned.Unpin(path)
		if removeError := s.removeFile(path); removeError != nil {
			err = removeError
			size, _ := s.measureFile(path)
			s.budget.unindexedBytes += size
			number, _ := parseTemporaryName(filepath.Base(path))
			s.temporaryCount = max(s.temporaryCount, number)
		}
	}
	return err
}

// syncDirectories makes durable the renames of a process that was killed before
// its directory fsync. A read-only file system has none to complete.
func (s *Store) syncDirectories() error {
	for _, directory := range []string{s.recordsDirectory, s.directory} {
		if err := s.fileSystem.SyncDirectory(directory); err != nil && !errors.Is(err, syscall.EROFS) {
			return err
		}
	}
	return s.measureRecordsDirectory()
}
