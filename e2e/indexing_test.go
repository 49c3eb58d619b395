//go:build slow

package e2e

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"testing"

	"weft.dev/weft/internal/model/entry"
)

// lines describes each user's event as the indexers do.
func lines(receipts []sent) (all []string) {
	for _, r := range receipts {
		for _, log := range r.Logs {
			if log.Address == entry.Emitter {
				continue
			}
			all = append(all, fmt.Sprintf("%d %#x %d %#x %#x %d %#x 0x%x", r.BlockNumber, r.BlockHash, r.TransactionIndex, r.TxHash, r.from, log.Index, log.Address, log.Data))
		}
	}
	return all
}

// An indexer writes a line to one file for each event, and whatever else it has to say to another.
type indexer struct {
	name, dir string
	ended     chan error
}

func newIndexer(t *testing.T, name string) (i indexer, remarks *os.File) {
	i = indexer{name, t.TempDir(), make(chan error, 1)}
	remarks, err := os.Create(filepath.Join(i.dir, "remarks"))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if <-i.ended; t.Failed() {
			said := i.said()
			t.Logf("%s said:\n%s", name, said[max(len(said)-2000, 0):])
		}
		remarks.Close()
	})
	return i, remarks
}

func (i indexer) file() string { return filepath.Join(i.dir, "events") }

func (i indexer) said() string {
	text, _ := os.ReadFile(filepath.Join(i.dir, "remarks"))
	return string(text)
}

// complaints are what Ponder and Subsquid say of a chain that contradicts itself, before they try again.
var complaints = regexp.MustCompile(`(?i).*(reorg|inconsisten|fork).*`)

func (i indexer) found(t *testing.T) string {
	t.Helper()
	select {
	case err := <-i.ended:
		t.Fatalf("%s has stopped: %v", i.name, err)
	default:
	}
	if complaint := complaints.FindString(i.said()); complaint != "" {
		t.Fatalf("%s complains: %s", i.name, complaint)
	}
	text, _ := os.ReadFile(i.file()) // there may be none yet
	return string(text[:bytes.LastIndexByte(text, '\n')+1])
}

func startNode(t *testing.T, name, dir string, env []string, args ...string) indexer {
	i, remarks := newIndexer(t, name)
	cmd := exec.CommandContext(t.Context(), "node", args...)
	cmd.Dir, cmd.Stdout, cmd.Stderr = dir, remarks, remarks
	cmd.Env = slices.Concat(os.Environ(), env, []string{"INDEXED=" + i.file(), "PONDER_TELEMETRY_DISABLED=1"})
	go func() { i.ended <- cmd.Run(); close(i.ended) }()
	return i
}

// startPonder runs a project within a copy of a folder, because Ponder keeps its database and generated files there.
func startPonder(t *testing.T, folder, project string, env []string) indexer {
	dir := t.TempDir()
	modules, err := filepath.Abs("node_modules")
	if err := errors.Join(err, os.CopyFS(dir, os.DirFS(folder)), os.Symlink(modules, filepath.Join(dir, "node_modules"))); err != nil {
		t.Fatal(err)
	}
	return startNode(t, "Ponder", filepath.Join(dir, project), env, filepath.Join(dir, "node_modules/.bin/ponder"), "start", "--schema", "e2e", "--hostname", "127.0.0.1", "--port", "0")
}
