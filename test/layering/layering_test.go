// Package layering checks the imports of all non-test files against the package
// table of docs/architecture.md.
package layering

import (
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"os/exec"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
)

const (
	rootDirectory = "../.."
	modulePrefix  = "github.com/nuvola-mesh/nuvola/"
)

// layers has the package patterns of each table row, top row first.
type layers [][]string

func loadLayers(t *testing.T) (table layers) {
	document, err := os.ReadFile(path.Join(rootDirectory, "docs/architecture.md"))
	if err != nil {
		t.Fatal(err)
	}
	_, section, _ := strings.Cut(string(document), "## Packages")
	for _, row := range regexp.MustCompile("(?m)^\\| `([^|]+)` \\|").FindAllStringSubmatch(section, -1) {
		table = append(table, strings.Split(row[1], "`, `"))
	}
	return table
}

// findRow returns the index of the first row that matches packagePath, or -1.
func (l layers) findRow(packagePath string) int {
	return slices.IndexFunc(l, func(patterns []string) bool {
		return slices.ContainsFunc(patterns, func(pattern string) bool {
			prefix, isTree := strings.CutSuffix(pattern, "...")
			return pattern == packagePath || isTree && strings.HasPrefix(packagePath+"/", prefix)
		})
	})
}

// listImports returns the module's packages that each non-test file imports, for all platforms.
func listImports(t *testing.T) map[string][]string {
	imports := map[string][]string{}
	err := fs.WalkDir(os.DirFS(rootDirectory), ".", func(name string, entry fs.DirEntry, err error) error {
		if (name == ".git" || path.Base(name) == "node_modules") && entry.IsDir() {
			return fs.SkipDir
		}
		if err != nil || path.Ext(name) != ".go" || strings.HasSuffix(name, "_test.go") {
			return err
		}
		file, err := parser.ParseFile(token.NewFileSet(), path.Join(rootDirectory, name), nil, parser.ImportsOnly)
		if err != nil {
			return err
		}
		imports[name] = nil
		for _, spec := range file.Imports {
			if imported, isLocal := strings.CutPrefix(strings.Trim(spec.Path.Value, `"`), modulePrefix); isLocal {
				imports[name] = append(imports[name], imported)
			}
		}
		return nil
	})
	if err != nil || len(imports) == 0 {
		t.Fatalf("found %d source files, error %v", len(imports), err)
	}
	return imports
}

func TestNoImportPointsUp(t *testing.T) {
	table := loadLayers(t)
	for fileName, imports := range listImports(t) {
		row := table.findRow(path.Dir(fileName))
		if row < 0 {
			t.Errorf("the package of %s is missing from the table in docs/architecture.md", fileName)
		}
		for _, imported := range imports {
			if table.findRow(imported) < row {
				t.Errorf("%s imports %s, which is not in its row of docs/architecture.md or below", fileName, imported)
			}
		}
	}
}

// No import points up, so the order of two rows also excludes an indirect import.
func TestNuvolaLinksNothingFromLab(t *testing.T) {
	table := loadLayers(t)
	for fileName := range listImports(t) {
		if strings.HasPrefix(fileName, "internal/lab/") && table.findRow(path.Dir(fileName)) >= table.findRow("cmd/nuvola") {
			t.Errorf("the package of %s is not above cmd/nuvola in docs/architecture.md", fileName)
		}
	}
}

func TestPublicClientsDoNotLinkQUIC(t *testing.T) {
	output, err := exec.Command("go", "list", "-deps", modulePrefix+"client", modulePrefix+"mobile").Output()
	if err != nil || strings.Contains(string(output), "quic") {
		t.Errorf("got error %v and the dependencies:\n%s", err, output)
	}
}
