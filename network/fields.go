package network

import (
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
)

// maxTypoDistance is the edit distance of two swapped letters.
const maxTypoDistance = 2

// listUnknownFields returns the paths of the fields of a decoded JSON value that
// valueType lacks. A name that resembles an absent known field is an error,
// because ignoring it would silently select that field's default.
func listUnknownFields(path string, value any, valueType reflect.Type) (unknown []string, err error) {
	if valueType.Kind() == reflect.Pointer {
		valueType = valueType.Elem()
	}
	if elements, isArray := value.([]any); isArray && valueType.Kind() == reflect.Slice {
		for index, element := range elements {
			nested, err := listUnknownFields(fmt.Sprintf("%s[%d]", path, index), element, valueType.Elem())
			if err != nil {
				return nil, err
			}
			unknown = append(unknown, nested...)
		}
	}
	object, isObject := value.(map[string]any)
	if !isObject || valueType.Kind() != reflect.Struct {
		return unknown, nil
	}
	names := slices.Sorted(maps.Keys(object))
	var absentNames []string
	for field := range valueType.Fields() {
		knownName, _, _ := strings.Cut(field.Tag.Get("json"), ",")
		index := slices.IndexFunc(names, func(name string) bool { return strings.EqualFold(name, knownName) })
		if index < 0 {
			absentNames = append(absentNames, knownName)
			continue
		}
		nested, err := listUnknownFields(joinPath(path, knownName), object[names[index]], field.Type)
		if err != nil {
			return nil, err
		}
		unknown, names = append(unknown, nested...), slices.Delete(names, index, index+1)
	}
	for _, name := range names {
		for _, absentName := range absentNames {
			if resemblesName(strings.ToLower(name), absentName) {
				return nil, fmt.Errorf("unknown field %q, expected %q", joinPath(path, name), joinPath(path, absentName))
			}
		}
		unknown = append(unknown, joinPath(path, name))
	}
	return unknown, nil
}

// resemblesName reports whether name is a typo of knownName, or contains the singular of a plural one, as "seed_nodes" does for "seeds".
func resemblesName(name, knownName string) bool {
	singular, isPlural := strings.CutSuffix(knownName, "s")
	return isPlural && strings.Contains(name, singular) || isWithinEditDistance(name, knownName, maxTypoDistance)
}

func joinPath(path, name string) string {
	return strings.TrimPrefix(path+"."+name, ".")
}

// isWithinEditDistance reports whether the Levenshtein distance of a and b is at most limit.
func isWithinEditDistance(a, b string, limit int) bool {
	switch {
	case a == "" || b == "":
		return len(a)+len(b) <= limit
	case a[0] == b[0]:
		return isWithinEditDistance(a[1:], b[1:], limit)
	default:
		return limit > 0 && (isWithinEditDistance(a[1:], b, limit-1) || isWithinEditDistance(a, b[1:], limit-1) || isWithinEditDistance(a[1:], b[1:], limit-1))
	}
}
