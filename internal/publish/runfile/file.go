package runfile

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"

	"github.com/nuvola-mesh/nuvola/index"
)

const (
	checksumSize = crc32.Size
	// bufferSize is that of each of the 17 files of a merge.
	bufferSize = 256 << 10
	// temporarySuffix marks a file whose write has not finished.
	temporarySuffix = ".tmp"
)

// errDamaged marks a file that a disk or a power loss has changed, or that is of another chain.
var errDamaged = errors.New("the file is damaged")

// newChecksum covers the file's name and lastHash too, so a file is valid only for its own run and chain.
// lastHash is that of the run's last block, or nil for a result, which names that block itself.
func newChecksum(path string, lastHash []byte) hash.Hash32 {
	checksum := crc32.New(crc32.MakeTable(crc32.Castagnoli))
	_, _ = io.WriteString(checksum, filepath.Base(path))
	_, _ = checksum.Write(lastHash)
	return checksum
}

// writeFile gives path the bytes of write and their checksum. It does not fsync, because the content can be recomputed.
func writeFile(path string, lastHash []byte, write func(*bufio.Writer) error) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return err
	}
	file, err := os.Create(path + temporarySuffix)
	if err != nil {
		return err
	}
	checksum := newChecksum(path, lastHash)
	buffer := bufio.NewWriterSize(io.MultiWriter(file, checksum), bufferSize)
	if err = errors.Join(write(buffer), buffer.Flush()); err == nil {
		err = binary.Write(file, binary.BigEndian, checksum.Sum32())
	}
	if err = errors.Join(err, file.Close()); err == nil {
		err = os.Rename(file.Name(), path)
	}
	if err != nil {
		_ = os.Remove(file.Name())
	}
	return err
}

// File is an open result of writeFile. ReadAt checks nothing, and is safe for concurrent use.
type File struct {
	*os.File
	// size excludes the checksum.
	size     int64
	lastHash []byte
}

func openFile(path string, lastHash []byte) (*File, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	info, err := file.Stat()
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &File{file, max(0, info.Size()-checksumSize), lastHash}, nil
}

// CountEntries returns the number of entries in the file of a run.
func (f *File) CountEntries() uint64 { return uint64(f.size / index.EntrySize) }

// Discard removes the file from its directory, so that its run is built again.
func (f *File) Discard() {
	_ = f.Close()
	_ = os.Remove(f.Name()) // A file that stays fails its checksum again.
}

// NewReader returns the file's content. It ends with an error in place of io.EOF if that fails its checksum.
func (f *File) NewReader(ctx context.Context) io.Reader {
	checksum := newChecksum(f.Name(), f.lastHash)
	return &checkedReader{ctx, f, io.TeeReader(io.NewSectionReader(f, 0, f.size), checksum), checksum}
}

type checkedReader struct {
	ctx      context.Context
	file     *File
	content  io.Reader
	checksum hash.Hash32
}

func (r *checkedReader) Read(buffer []byte) (int, error) {
	if err := r.ctx.Err(); err != nil {
		return 0, err
	}
	size, err := r.content.Read(buffer)
	if !errors.Is(err, io.EOF) {
		return size, err
	}
	var stored [checksumSize]byte
	if _, err := r.file.ReadAt(stored[:], r.file.size); err != nil ||
		binary.BigEndian.Uint32(stored[:]) != r.checksum.Sum32() {
		return size, fmt.Errorf("%s: %w", r.file.Name(), errDamaged)
	}
	return size, io.EOF
}

// mergeInput is a sorted file and its next entry.
type mergeInput struct {
	file   *File
	reader *bufio.Reader
	next   index.Entry
	// key orders next among the inputs. Their blocks ascend, so the fingerprint suffices.
	key uint64
}

// readNext reports whether there is a next entry. It discards a file that it cannot read.
func (m *mergeInput) readNext(ctx context.Context) (bool, error) {
	_, err := io.ReadFull(m.reader, m.next[:])
	if err == nil {
		m.key = binary.BigEndian.Uint64(m.next[:]) >> (64 - 8*len(index.Fingerprint{}))
		return true, nil
	}
	if errors.Is(err, io.EOF) {
		return false, nil
	}
	if ctx.Err() == nil {
		m.file.Discard()
	}
	return false, err
}

// mergeFiles writes the entries of files, which are those of consecutive runs, in order.
func mergeFiles(ctx context.Context, files []*File, output *bufio.Writer) error {
	var inputs []*mergeInput
	for _, file := range files {
		input := &mergeInput{file: file, reader: bufio.NewReaderSize(file.NewReader(ctx), bufferSize)}
		if hasNext, err := input.readNext(ctx); err != nil {
			return err
		} else if hasNext {
			inputs = append(inputs, input)
		}
	}
	for len(inputs) > 0 {
		first := 0
		for inputIndex, input := range inputs {
			if input.key < inputs[first].key {
				first = inputIndex
			}
		}
		if _, err := output.Write(inputs[first].next[:]); err != nil {
			return err
		}
		if hasNext, err := inputs[first].readNext(ctx); err != nil {
			return err
		} else if !hasNext {
			inputs = append(inputs[:first], inputs[first+1:]...)
		}
	}
	return nil
}
