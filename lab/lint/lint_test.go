// Package lint has only tests: they hold the code to the layers that its folders show.
package lint

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"os/exec"
	"path"
	"slices"
	"strings"
	"testing"
)

const internal = "weft.dev/weft/internal/"

var root = os.DirFS("../..")

type source struct {
	*ast.File
	path    string
	owner   string // the folder directly under internal
	imports []string
}

// sources returns all the files under internal, except tests and their helpers, such as package hosttest.
func sources(t *testing.T) (all []source) {
	err := fs.WalkDir(root, "internal", func(name string, _ fs.DirEntry, err error) error {
		if err != nil || path.Ext(name) != ".go" || strings.HasSuffix(name, "_test.go") || strings.HasSuffix(path.Dir(name), "test") {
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

// in reports whether the file lies in one of these folders of internal.
func (s source) in(folders ...string) bool {
	return slices.ContainsFunc(folders, func(f string) bool { return strings.HasPrefix(s.path, "internal/"+f+"/") })
}

func TestTheProductDoesNotImportTheLaboratory(t *testing.T) {
	for _, s := range sources(t) {
		if slices.ContainsFunc(s.imports, func(i string) bool { return strings.HasPrefix(i, "weft.dev/weft/lab/") }) {
			t.Errorf("%s imports the laboratory", s.path)
		}
	}
}

// layer is the height of a folder directly under internal. Any folder that is not named here is a role.
func layer(owner string) int {
	switch owner {
	case "model", "platform":
		return 0
	case "evm":
		return 1
	case "attempt":
		return 2
	case "ops":
		return roleLayer + 1
	}
	return roleLayer
}

const roleLayer = 3

func TestImportsPointDownAndNeverIntoAnotherRole(t *testing.T) {
	for _, s := range sources(t) {
		for _, i := range s.imports {
			folder, ours := strings.CutPrefix(i, internal)
			owner, part, _ := strings.Cut(folder, "/")
			switch {
			case !ours || owner == s.owner:
			case layer(owner) > layer(s.owner):
				t.Errorf("%s imports %s, which lies above it", s.path, folder)
			case layer(owner) == roleLayer && layer(s.owner) == roleLayer && part != "":
				t.Errorf("%s imports %s, which is inside another role", s.path, folder)
			}
		}
	}
}

func TestANormalBuildTakesNoFaults(t *testing.T) {
	linked, err := exec.Command("go", "list", "-deps", "weft.dev/weft/cmd/weft").Output()
	if err != nil {
		t.Fatal(err)
	}
	for _, tool := range []string{"fault", "testnet", "sim"} {
		if slices.Contains(strings.Fields(string(linked)), "weft.dev/weft/lab/"+tool) {
			t.Errorf("weft links lab/%s, which belongs in weft-lab", tool)
		}
	}
}

func TestOnlyTheAdapterAndTheOracleImportTheEVM(t *testing.T) {
	for _, s := range sources(t) {
		if !s.in("evm", "ops/verify") && slices.Contains(s.imports, "github.com/ethereum/go-ethereum/core/vm") {
			t.Errorf("%s imports core/vm", s.path)
		}
	}
}

func TestOracleSharesNoExecutionCode(t *testing.T) {
	for _, s := range sources(t) {
		if s.in("ops/verify") && slices.ContainsFunc([]string{"evm", "attempt", "host/schedule", "gateway", "lane"}, s.uses) {
			t.Errorf("%s imports code that it is meant to check", s.path)
		}
	}
}

// What the first release stored must be read, and replayed, in the same way however the live code changes.
func TestTheFrozenVersionImportsNothingLive(t *testing.T) {
	for _, s := range sources(t) {
		for _, i := range s.imports {
			if s.in("model/version1") && strings.HasPrefix(i, internal) && !strings.HasPrefix(i, internal+"model/version1") {
				t.Errorf("%s imports %s", s.path, i)
			}
		}
	}
}

// cores are the folders of step functions, and of what those are built from.
var cores = []string{
	"sequencer/order", "sequencer/consensus", "sequencer/clock", "sequencer/healer", "host/schedule", "host/sharing", "gateway/txpool", "gateway/admission", "gateway/brake", "gateway/draft", "gateway/recall", "gateway/steady", "platform/window", "lane/serial", "lane/division", "forerunner/ahead",
	"attempt/agreement", "attempt/cache", "attempt/fetch", "attempt/finish", "attempt/predict", "attempt/rerun", "platform/detector", "platform/fair", "platform/step", "evm", "model/version1",
}

func TestCoresHaveNoIOAndNoClock(t *testing.T) {
	all := sources(t)
	for _, core := range cores {
		if !slices.ContainsFunc(all, func(s source) bool { return s.in(core) }) {
			t.Errorf("there is no folder %s", core)
		}
	}
	drivers := []string{internal + "platform/peers", internal + "platform/loop", internal + "platform/workers", internal + "attempt/remote"}
	clocks := []string{"Now", "Since", "Until", "Sleep", "After", "AfterFunc", "NewTimer", "NewTicker", "Tick"}
	for _, s := range all {
		if !s.in(cores...) {
			continue
		}
		for _, i := range s.imports {
			if top, _, _ := strings.Cut(i, "/"); top == "net" || top == "os" || top == "syscall" || slices.Contains(drivers, i) {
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
}
