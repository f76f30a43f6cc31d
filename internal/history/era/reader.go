package era

import (
	"context"
	"encoding/binary"
	"fmt"
	"math/big"
	"os"
	"slices"

	"github.com/nuvola-mesh/nuvola/ledger"
)

// Reader reads one archive. Its errors name the file.
type Reader struct {
	path  string
	file  *os.File
	index *index
}

// Open opens an archive, whose format is given by its extension. It reads only
// the version and the dimensions of the index.
func Open(path string) (*Reader, error) {
	format, ok := DetectFormat(path)
	if !ok {
		return nil, fmt.Errorf("archive %s: expected the extension .era1, .ere or .erae", path)
	}
	info, err := os.Stat(path)
	if err != nil {
		return nil, err
	}
	if !info.Mode().IsRegular() {
		return nil, fmt.Errorf("archive %s: not a regular file", path)
	}
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	table, err := readLayout(entryReader{input: file, size: info.Size()}, format)
	if err != nil {
		file.Close()
		return nil, fmt.Errorf("archive %s: %w", path, err)
	}
	return &Reader{path: path, file: file, index: table}, nil
}

func readLayout(entries entryReader, format Format) (*index, error) {
	if _, err := entries.readData(0, typeVersion, 0); err != nil {
		return nil, fmt.Errorf("not an %s file: %w", format, err)
	}
	table, err := readIndex(entries, format)
	if err != nil {
		return nil, fmt.Errorf("the file is truncated or corrupt: invalid block index: %w", err)
	}
	return table, table.checkReceiptsPresent()
}

// Close closes the file.
func (r *Reader) Close() error { return r.file.Close() }

// FirstNumber returns the number of the first block.
func (r *Reader) FirstNumber() uint64 { return r.index.firstNumber }

// LastNumber returns the number of the last block.
func (r *Reader) LastNumber() uint64 { return r.index.firstNumber + r.index.blockCount - 1 }

// ReadHeader returns the leading fields and the hash of a block's header, which may be of an unknown fork.
func (r *Reader) ReadHeader(number uint64) (ledger.HeaderLink, ledger.Hash, error) {
	encoded, err := r.readPiece(number, typeHeader, ledger.MaxHeaderSize)
	if err != nil {
		return ledger.HeaderLink{}, ledger.Hash{}, r.wrapError(number, err)
	}
	header, err := ledger.DecodeHeaderLink(encoded)
	if err == nil {
		err = checkNumber(header.Number, number)
	}
	return header, ledger.HashHeader(encoded), r.wrapError(number, err)
}

// ReadBlock returns a block whose body and receipts are verified against its
// header. VerifyHeaders checks the headers themselves.
func (r *Reader) ReadBlock(number uint64) (ledger.Block, error) {
	block, err := r.readPieces(number)
	if err != nil {
		return ledger.Block{}, r.wrapError(number, err)
	}
	header, err := ledger.VerifySourceBlock(block)
	if err == nil {
		err = checkNumber(header.Number.Uint64(), number)
	}
	if err != nil {
		return ledger.Block{}, r.wrapError(number, err)
	}
	return block, nil
}

func (r *Reader) readPieces(number uint64) (block ledger.Block, err error) {
	if block.Header, err = r.readPiece(number, typeHeader, ledger.MaxHeaderSize); err != nil {
		return block, err
	}
	if block.Body, err = r.readPiece(number, typeBody, ledger.MaxPieceSize); err != nil {
		return block, err
	}
	if r.index.format == FormatEre {
		block.Receipts, err = r.readPiece(number, typeSlimReceipts, ledger.MaxBlockSize)
		return block, err
	}
	if block.Receipts, err = r.readPiece(number, typeReceipts, maxConsensusReceiptsSize); err != nil {
		return block, err
	}
	block.Receipts, err = removeBlooms(block.Receipts)
	return block, err
}

func (r *Reader) readPiece(number uint64, kind entryType, maxSize int64) ([]byte, error) {
	offset, err := r.index.findEntry(number, kind)
	if err != nil {
		return nil, err
	}
	return r.index.entries.readCompressed(offset, kind, maxSize)
}

// VerifyHeaders reads every header and checks the numbers, parent links, total
// difficulties and accumulator root.
func (r *Reader) VerifyHeaders() (*Summary, error) {
	chain := newHeaderChain(r.FirstNumber(), new(big.Int))
	for number := r.FirstNumber(); number <= r.LastNumber(); number++ {
		header, hash, err := r.ReadHeader(number)
		if err != nil {
			return nil, err
		}
		if err := r.extendChain(chain, header, hash); err != nil {
			return nil, r.wrapError(number, err)
		}
	}
	summary := chain.buildSummary(r.index.format, r.index.hasTotalDifficulty())
	if err := r.checkAccumulator(summary); err != nil {
		return nil, fmt.Errorf("archive %s: %w", r.path, err)
	}
	return summary, nil
}

// VerifyBlocks is like VerifyHeaders, but also verifies every body and receipt
// list.
func (r *Reader) VerifyBlocks(ctx context.Context) (*Summary, error) {
	for number := r.FirstNumber(); number <= r.LastNumber(); number++ {
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		if _, err := r.ReadBlock(number); err != nil {
			return nil, err
		}
	}
	return r.VerifyHeaders()
}

// extendChain appends header to chain and checks its stored total difficulty.
func (r *Reader) extendChain(chain *headerChain, header ledger.HeaderLink, hash ledger.Hash) error {
	if !r.index.hasTotalDifficulty() {
		return chain.appendHeader(header, hash)
	}
	number := header.Number
	stored, err := r.readTotalDifficulty(number)
	if err != nil {
		return err
	}
	if number == r.FirstNumber() && number > 0 {
		// The difficulty of earlier epochs is known only from the stored value.
		chain.summary.TotalDifficulty = new(big.Int).Sub(stored, header.Difficulty)
	}
	if err := chain.appendHeader(header, hash); err != nil {
		return err
	}
	if stored.Cmp(chain.summary.TotalDifficulty) != 0 {
		return fmt.Errorf("total difficulty is %d, expected %d", stored, chain.summary.TotalDifficulty)
	}
	return nil
}

func (r *Reader) readTotalDifficulty(number uint64) (*big.Int, error) {
	offset, err := r.index.findEntry(number, typeTotalDifficulty)
	if err != nil {
		return nil, err
	}
	word, err := r.index.entries.readWord(offset, typeTotalDifficulty)
	slices.Reverse(word[:])
	return new(big.Int).SetBytes(word[:]), err
}

func (r *Reader) checkAccumulator(summary *Summary) error {
	if summary.TotalDifficulty == nil {
		return nil
	}
	offset := r.index.offset - wordSize - entryHeaderSize
	if r.index.format == FormatEre {
		// The root is optional. Without it, these bytes belong to another entry.
		entryHeader, err := r.index.entries.readBytes(offset, entryHeaderSize)
		if err != nil {
			return err
		}
		if binary.LittleEndian.Uint64(entryHeader) != uint64(typeAccumulator)|wordSize<<16 {
			return nil
		}
	}
	stored, err := r.index.entries.readWord(offset, typeAccumulator)
	if err != nil {
		return fmt.Errorf("read accumulator root: %w", err)
	}
	if stored != summary.Accumulator {
		return fmt.Errorf("accumulator root is %#x, but the headers give %s", stored, summary.Accumulator)
	}
	return nil
}

func (r *Reader) wrapError(number uint64, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("archive %s: block %d: %w", r.path, number, err)
}
