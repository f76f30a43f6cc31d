package network

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"reflect"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// decodeDocument checks syntax, version and field names, in that order, so that a
// file of a later version is reported as such and not by its first new field.
func decodeDocument[Document any](fileKind string, data []byte, content *Document) (unknownFields []string, err error) {
	if len(data) > MaxFileSize {
		return nil, fmt.Errorf("size exceeds the limit of %d bytes", MaxFileSize)
	}
	text, _, err := transform.Bytes(unicode.BOMOverride(unicode.UTF8.NewDecoder()), data)
	if err != nil {
		return nil, err
	}
	var header struct {
		Version *int `json:"version"`
	}
	if err := json.Unmarshal(text, &header); err != nil {
		return nil, describeJSONError(text, err)
	}
	if header.Version == nil {
		return nil, fmt.Errorf(`field "version" is missing, so this is not a %s`, fileKind)
	}
	if *header.Version != FormatVersion {
		return nil, fmt.Errorf("version is %d, this program supports version %d", *header.Version, FormatVersion)
	}
	tokens := json.NewDecoder(bytes.NewReader(text))
	tokens.UseNumber()
	if err := checkUniqueFields(tokens); err != nil {
		return nil, fmt.Errorf("line %d: %w", findLineNumber(text, tokens.InputOffset()), err)
	}
	var tree any
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.UseNumber()
	if err := cmp.Or(json.Unmarshal(text, content), decoder.Decode(&tree)); err != nil {
		return nil, describeJSONError(text, err)
	}
	return listUnknownFields("", tree, reflect.TypeFor[Document]())
}

// checkUniqueFields consumes one valid JSON value. A repeated field is an error
// because encoding/json would silently discard or merge the earlier value.
func checkUniqueFields(tokens *json.Decoder) error {
	opening, err := tokens.Token()
	if _, isContainer := opening.(json.Delim); !isContainer {
		return err
	}
	seen := map[string]bool{}
	for tokens.More() {
		if opening == json.Delim('{') {
			key, err := tokens.Token()
			if err != nil {
				return err
			}
			name := strings.ToUpper(fmt.Sprint(key))
			if seen[name] {
				return fmt.Errorf("duplicate field %.200q", key)
			}
			seen[name] = true
		}
		if err := checkUniqueFields(tokens); err != nil {
			return err
		}
	}
	_, err = tokens.Token()
	return err
}

// describeJSONError replaces byte offsets and Go types by lines and JSON types.
func describeJSONError(text []byte, err error) error {
	if syntaxError, ok := errors.AsType[*json.SyntaxError](err); ok {
		return fmt.Errorf("line %d: invalid JSON: %w", findLineNumber(text, syntaxError.Offset), err)
	}
	typeError, ok := errors.AsType[*json.UnmarshalTypeError](err)
	if !ok {
		return err
	}
	name := typeError.Field
	if name == "" {
		name = "top-level value"
	}
	return fmt.Errorf("line %d: %s: found %.200s, expected %s",
		findLineNumber(text, typeError.Offset), name, typeError.Value, describeType(typeError.Type))
}

func describeType(goType reflect.Type) string {
	switch goType.Kind() {
	case reflect.Struct:
		return "an object"
	case reflect.Slice:
		return "an array"
	case reflect.String:
		return "a string"
	case reflect.Bool:
		return "true or false"
	default:
		return "a non-negative integer"
	}
}

func findLineNumber(text []byte, offset int64) int {
	return 1 + bytes.Count(text[:min(offset, int64(len(text)))], []byte("\n"))
}
