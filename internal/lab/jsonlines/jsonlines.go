// Package jsonlines reads the JSON Lines files of the lab: traces, histories
// and disk samples.
package jsonlines

import (
	"bufio"
	"bytes"
	"encoding/json"
	"fmt"
	"os"
)

// maxLineSize is far above any line that the lab writes.
const maxLineSize = 1 << 20

// Validator is a decoded line that can report invalid field values.
type Validator interface {
	Validate() error
}

// ReadFile decodes and validates each non-empty line of the file at path, and
// passes it to visit. An error names the file and the line.
func ReadFile[T Validator](path string, visit func(T) error) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	scanner := bufio.NewScanner(file)
	scanner.Buffer(nil, maxLineSize)
	lineNumber := 1
	for ; scanner.Scan(); lineNumber++ {
		if err := visitLine(scanner.Bytes(), visit); err != nil {
			return fmt.Errorf("%s line %d: %w", path, lineNumber, err)
		}
	}
	if err := scanner.Err(); err != nil {
		return fmt.Errorf("%s line %d: %w", path, lineNumber, err)
	}
	return nil
}

func visitLine[T Validator](line []byte, visit func(T) error) error {
	line = bytes.TrimSpace(bytes.TrimPrefix(line, []byte("\uFEFF")))
	if len(line) == 0 {
		return nil
	}
	var value T
	if err := json.Unmarshal(line, &value); err != nil {
		return err
	}
	if err := value.Validate(); err != nil {
		return err
	}
	return visit(value)
}
