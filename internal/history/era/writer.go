package era

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/big"

	"github.com/klauspost/compress/s2"

	"github.com/nuvola-mesh/nuvola/ledger"
)

// writeBufferSize batches the entries of small blocks into few system calls.
const writeBufferSize = 256 << 10

// WriterOptions describes the archive that a Writer produces.
type WriterOptions struct {
	Format Format
	// Epoch is the first block's number divided by EpochSize.
	Epoch uint64
	// ParentTotalDifficulty is the sum of the difficulties of all earlier
	// epochs. It may be nil for epoch 0, and for an ere archive without
	// proof-of-work blocks.
	ParentTotalDifficulty *big.Int
	// TemporaryDirectory holds the body and receipt sections of an ere archive
	// until Finish, so memory use does not depend on the size of the archive.
	TemporaryDirectory string
}

// Writer writes one archive. After any error, only Close may be called.
type Writer struct {
	options       WriterOptions
	buffer        *bufio.Writer
	output        entryWriter
	chain         *headerChain
	headerOffsets []int64
	// sections holds the body and receipt sections of an ere archive.
	sections   []*section
	compressor *s2.Writer
	compressed bytes.Buffer
}

// NewWriter starts an archive on output. The caller must call Close.
func NewWriter(output io.Writer, options WriterOptions) (*Writer, error) {
	var err error
	if options.Format, err = ParseFormat(string(options.Format)); err != nil {
		return nil, err
	}
	parentTotalDifficulty := new(big.Int)
	if options.ParentTotalDifficulty != nil {
		parentTotalDifficulty.Set(options.ParentTotalDifficulty)
	}
	w := &Writer{
		options:    options,
		buffer:     bufio.NewWriterSize(output, writeBufferSize),
		chain:      newHeaderChain(options.Epoch*EpochSize, parentTotalDifficulty),
		compressor: s2.NewWriter(nil, s2.WriterSnappyCompat(), s2.WriterConcurrency(1)),
	}
	w.output.output = w.buffer
	if err := w.output.writeEntry(typeVersion, nil); err != nil {
		return nil, err
	}
	if options.Format == FormatEre {
		for _, name := range []string{"bodies", "receipts"} {
			created, err := createSection(options.TemporaryDirectory, name)
			if err != nil {
				return nil, errors.Join(err, w.Close())
			}
			w.sections = append(w.sections, created)
		}
	}
	return w, nil
}

// AddBlock appends the next block. It checks the number and the parent link;
// the caller is responsible for verifying the body and the receipts.
func (w *Writer) AddBlock(block ledger.Block) error {
	if len(w.headerOffsets) == EpochSize {
		return fmt.Errorf("the archive already has %d blocks", EpochSize)
	}
	header, err := ledger.DecodeHeaderLink(block.Header)
	if err != nil {
		return err
	}
	if err := w.chain.appendHeader(header, ledger.HashHeader(block.Header)); err != nil {
		return err
	}
	w.headerOffsets = append(w.headerOffsets, w.output.size)
	if err := w.writeCompressed(&w.output, typeHeader, block.Header); err != nil {
		return err
	}
	if w.options.Format == FormatEre {
		return errors.Join(
			w.writeCompressed(w.sections[0].startEntry(), typeBody, block.Body),
			w.writeCompressed(w.sections[1].startEntry(), typeSlimReceipts, block.Receipts))
	}
	return w.writeEra1Entries(block)
}

// writeEra1Entries writes the entries that follow a block's header.
func (w *Writer) writeEra1Entries(block ledger.Block) error {
	receipts, err := addBlooms(block.Receipts)
	if err != nil {
		return err
	}
	if err := w.writeCompressed(&w.output, typeBody, block.Body); err != nil {
		return err
	}
	if err := w.writeCompressed(&w.output, typeReceipts, receipts); err != nil {
		return err
	}
	return w.output.writeEntry(typeTotalDifficulty, w.chain.totalDifficulties[len(w.headerOffsets)-1][:])
}

func (w *Writer) writeCompressed(output *entryWriter, kind entryType, data []byte) error {
	w.compressed.Reset()
	w.compressor.Reset(&w.compressed)
	if _, err := w.compressor.Write(data); err != nil {
		return err
	}
	if err := w.compressor.Flush(); err != nil {
		return err
	}
	return output.writeEntry(kind, w.compressed.Bytes())
}

// Finish writes the rest of the archive and flushes it to the output.
func (w *Writer) Finish() (*Summary, error) {
	if len(w.headerOffsets) == 0 {
		return nil, errors.New("an archive needs at least 1 block")
	}
	summary := w.chain.buildSummary(w.options.Format, w.options.Format == FormatEra1 || w.chain.hasProofOfWork())
	hasAccumulator := summary.TotalDifficulty != nil
	if hasAccumulator && w.options.Epoch > 0 && w.options.ParentTotalDifficulty == nil {
		return nil, fmt.Errorf("epoch %d stores total difficulties, but ParentTotalDifficulty is nil", w.options.Epoch)
	}
	columns, err := w.writeSections(hasAccumulator && w.options.Format == FormatEre)
	if err != nil {
		return nil, err
	}
	if hasAccumulator {
		if err := w.output.writeEntry(typeAccumulator, summary.Accumulator[:]); err != nil {
			return nil, err
		}
	}
	if err := writeIndex(&w.output, w.options.Format, summary.FirstNumber, columns); err != nil {
		return nil, err
	}
	return summary, w.buffer.Flush()
}

// writeSections appends the sections that follow the headers of an ere archive
// and returns the columns of the index.
func (w *Writer) writeSections(includeTotalDifficulty bool) ([][]int64, error) {
	columns := [][]int64{w.headerOffsets}
	for _, pending := range w.sections {
		offsets, err := pending.copyEntries(&w.output)
		if err != nil {
			return nil, err
		}
		columns = append(columns, offsets)
	}
	if !includeTotalDifficulty {
		return columns, nil
	}
	var offsets []int64
	for _, word := range w.chain.totalDifficulties {
		offsets = append(offsets, w.output.size)
		if err := w.output.writeEntry(typeTotalDifficulty, word[:]); err != nil {
			return nil, err
		}
	}
	return append(columns, offsets), nil
}

// Close deletes the temporary files. It does not close the output.
func (w *Writer) Close() error {
	var err error
	for _, pending := range w.sections {
		err = errors.Join(err, pending.removeFile())
	}
	w.sections = nil
	return err
}
