package devnet

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const commands = "weft.dev/weft/cmd/"

// Prebuilt names the environment variable with a folder that has every program that tests run, freshly built from these sources.
// The scripts that run many tests set it, which spares each test the seconds of linking.
const Prebuilt = "WEFT_TEST_BINARIES"

// Build compiles weft into a folder and returns its path, for a test's Config.Binary. The flags are go build's.
//
// go test reuses a result until a file changes that the test's own process looked at
// while its tests ran. So Build looks at weft's sources, and TestMain may not call it.
func Build(ctx context.Context, dir string, flags ...string) (string, error) {
	return BuildPackage(ctx, dir, commands+"weft", flags...)
}

// BuildLab is Build for weft-lab, whose nodes take faults from a switchboard.
func BuildLab(ctx context.Context, dir string) (string, error) {
	return BuildPackage(ctx, dir, commands+"weft-lab")
}

// BuildPackage is Build for any main package of this module.
func BuildPackage(ctx context.Context, dir, mainPackage string, flags ...string) (string, error) {
	if !flag.Parsed() { // as m.Run does first
		return "", errors.New("build weft from a test, not from TestMain: go test would reuse the result after weft has changed")
	}
	binary := filepath.Join(dir, filepath.Base(mainPackage))
	if prebuilt := os.Getenv(Prebuilt); prebuilt != "" && len(flags) == 0 {
		return binary, vfs.LinkOrCopy(vfs.Default, filepath.Join(prebuilt, filepath.Base(mainPackage)), binary) // a test may replace its own
	}
	looked := make(chan error, 1)
	go func() { looked <- lookAtSources(ctx, mainPackage) }()
	if output, err := exec.CommandContext(ctx, "go", slices.Concat([]string{"build", "-o", binary}, flags, []string{mainPackage})...).CombinedOutput(); err != nil {
		return "", fmt.Errorf("go build: %w\n%s", err, output)
	}
	return binary, <-looked
}

// listSources has go list print what this module gives to a package. The folder stands for files yet to be added.
const listSources = `{{if and .Module .Module.Main}}{{println .Module.GoMod}}{{println .Dir}}
{{- range .GoFiles}}{{$.Dir}}/{{println .}}{{end}}
{{- range .CgoFiles}}{{$.Dir}}/{{println .}}{{end}}
{{- range .EmbedFiles}}{{$.Dir}}/{{println .}}{{end}}{{end}}`

func lookAtSources(ctx context.Context, mainPackage string) error {
	paths, err := exec.CommandContext(ctx, "go", "list", "-deps", "-f", listSources, mainPackage).Output()
	if err != nil {
		return fmt.Errorf("go list: %w", err)
	}
	for path := range strings.Lines(string(paths)) {
		if _, err := os.Stat(strings.TrimSpace(path)); err != nil {
			return err
		}
	}
	return nil
}
