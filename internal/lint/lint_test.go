// Package lint has only tests: they hold the code to the layers of docs/architecture.md.
package lint

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
)

const internal = "weft.dev/weft/internal/"

var root = os.DirFS("../..")

// A layer is a row of the architecture's table. The top one has depth 0.
type layer struct {
	depth int
	name  string
}

func layers(t *testing.T) map[string]layer {
	page, err := fs.ReadFile(root, "docs/architecture.md")
	if err != nil {
		t.Fatal(err)
	}
	_, table, _ := strings.Cut(string(page), "| Layer | Packages |\n")
	table, _, _ = strings.Cut(table, "\n\n")
	of := map[string]layer{}
	for depth, row := range strings.Split(strings.TrimSpace(table), "\n")[1:] {
		for _, name := range regexp.MustCompile("`([a-z]+)`").FindAllStringSubmatch(row, -1) {
			of[name[1]] = layer{depth, strings.TrimSpace(strings.Split(row, "|")[1])}
		}
	}
	return of
}

type source struct {
	*ast.File
	path    string
	owner   string // the package directly under internal
	imports []string
}

// sources returns all the files under internal, except tests.
func sources(t *testing.T) (all []source) {
	err := fs.WalkDir(root, "internal", func(name string, _ fs.DirEntry, err error) error {
		if err != nil || path.Ext(name) != ".go" || strings.HasSuffix(name, "_test.go") {
			return err
		}
		file, err := parser.ParseFile(token.NewFileSet(), "../../"+name, nil, parser.SkipObjectResolution)
		if err != nil {
			return err
		}
		s := source{File: file, path: name, owner: strings.Split(name, "/")[1]}
		for _, spec := range file.Imports {
			s.imports = append(s.imports, strings.Trim(spec.Path.Value, `"`))
		}
		all = append(all, s)
		return nil
	})
	if err != nil || len(all) == 0 {
		t.Fatalf("found %d files: %v", len(all), err)
	}
	return all
}

func (s source) uses(owner string) bool {
	return slices.ContainsFunc(s.imports, func(i string) bool { return strings.HasPrefix(i+"/", internal+owner+"/") })
}

func TestImportsPointDown(t *testing.T) {
	of := layers(t)
	for _, s := range sources(t) {
		own, listed := of[s.owner]
		if !listed {
			t.Errorf("%s: docs/architecture.md puts %s in no layer", s.path, s.owner)
			continue
		}
		for name, other := range of {
			if other.depth < own.depth && s.uses(name) {
				t.Errorf("%s (%s) imports %s (%s)", s.path, own.name, name, other.name)
			}
		}
	}
}

func TestOnlyTheAdapterAndTheOracleImportTheEVM(t *testing.T) {
	for _, s := range sources(t) {
		if s.owner != "evm" && s.owner != "verify" && slices.Contains(s.imports, "github.com/ethereum/go-ethereum/core/vm") {
			t.Errorf("%s imports core/vm", s.path)
		}
	}
}

func TestOracleSharesNoExecutionCode(t *testing.T) {
	for _, s := range sources(t) {
		if s.owner == "verify" && slices.ContainsFunc([]string{"evm", "execute", "schedule", "dryrun"}, s.uses) {
			t.Errorf("%s imports code that it is meant to check", s.path)
		}
	}
}

func TestCoresHaveNoIOAndNoClock(t *testing.T) {
	of, checked := layers(t), 0
	clocks := []string{"Now", "Since", "Until", "Sleep", "After", "AfterFunc", "NewTimer", "NewTicker", "Tick"}
	for _, s := range sources(t) {
		if !strings.HasPrefix(of[s.owner].name, "cores") && s.owner != "evm" {
			continue
		}
		checked++
		for _, i := range s.imports {
			if top, _, _ := strings.Cut(i, "/"); top == "net" || top == "os" || top == "syscall" || i == internal+"network" {
				t.Errorf("%s imports %s", s.path, i)
			}
		}
		for node := range ast.Preorder(s.File) {
			switch n := node.(type) {
			case *ast.GoStmt:
				t.Errorf("%s starts a goroutine", s.path)
			case *ast.SelectorExpr:
				if x, ok := n.X.(*ast.Ident); ok && x.Name == "time" && slices.Contains(clocks, n.Sel.Name) {
					t.Errorf("%s uses time.%s", s.path, n.Sel.Name)
				}
			}
		}
	}
	if checked == 0 {
		t.Error("docs/architecture.md names no cores")
	}
}
