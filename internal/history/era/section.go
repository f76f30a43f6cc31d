package era

import (
	"bufio"
	"errors"
	"io"
	"os"
)

// section collects entries in a temporary file until their offset in the
// archive is known.
type section struct {
	file    *os.File
	buffer  *bufio.Writer
	entries entryWriter
	offsets []int64
}

func createSection(directory, name string) (*section, error) {
	file, err := os.CreateTemp(directory, name+"-*.tmp")
	if err != nil {
		return nil, err
	}
	buffer := bufio.NewWriterSize(file, writeBufferSize)
	return &section{file: file, buffer: buffer, entries: entryWriter{output: buffer}}, nil
}

// startEntry records the offset of the next entry and returns its writer.
func (s *section) startEntry() *entryWriter {
	s.offsets = append(s.offsets, s.entries.size)
	return &s.entries
}

// copyEntries appends the entries to output and returns their offsets there.
func (s *section) copyEntries(output *entryWriter) ([]int64, error) {
	if err := s.buffer.Flush(); err != nil {
		return nil, err
	}
	for i := range s.offsets {
		s.offsets[i] += output.size
	}
	count, err := io.CopyN(output.output, io.NewSectionReader(s.file, 0, s.entries.size), s.entries.size)
	output.size += count
	return s.offsets, err
}

func (s *section) removeFile() error {
	return errors.Join(s.file.Close(), os.Remove(s.file.Name()))
}
