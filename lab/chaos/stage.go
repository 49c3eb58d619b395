package chaos

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/ops/launch"
	"weft.dev/weft/internal/platform/wait"
	"weft.dev/weft/lab/checker"
	"weft.dev/weft/lab/fault"
)

// A stage is a network, and the means to do things to its nodes.
//
// Those means return no errors: the first one ends the stage's context, which
// makes all that follows a no-op. So a fault reads as the script that it is.
type stage struct {
	*devnet.Network
	*load
	board    *switchboard
	dir      string
	progress io.Writer
	counts   counter
	begun    atomic.Int64 // how many faults have

	ctx  context.Context
	fail context.CancelCauseFunc

	mu     sync.Mutex
	faults []checker.Fault
	mayEnd map[string]bool // the node has been given a reason to
}

func (s *stage) check(err error) {
	if err != nil {
		s.fail(err)
	}
}

func (s *stage) onCrash(p launch.Process) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.mayEnd[p.Name] {
		s.fail(fmt.Errorf("%s crashed (%s); %s ends:\n%s", p.Name, p.Exit, p.Log, p.LogTail(8)))
	}
}

func (s *stage) excuse(names []string, excused bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, name := range names {
		s.mayEnd[name] = excused
	}
}

// note says that a fault begins, and returns the function that says that it ends.
func (s *stage) note(f *checker.Fault, format string, args ...any) (end func()) {
	f.What, f.Start = fmt.Sprintf(format, args...), checker.Now()
	fmt.Fprintf(s.progress, "%v  %s\n", f.Start, f.What)
	s.begun.Add(1)
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		f.End = checker.Now()
		s.faults = append(s.faults, *f)
	}
}

func (s *stage) sleep(d time.Duration) { wait.For(s.ctx, d) }

func (s *stage) names(keep func(cluster.Node) bool) (names []string) {
	for _, n := range s.File.Nodes {
		if keep(n) {
			names = append(names, n.Name)
		}
	}
	return names
}

func (s *stage) role(role cluster.Role) []string {
	return s.names(func(n cluster.Node) bool { return n.Role == role })
}

// relays returns all who serve the log.
func (s *stage) relays() []string {
	return append(s.role(cluster.Sequencer), s.role(cluster.Relay)...)
}

func (s *stage) group(g int) []string {
	return s.names(func(n cluster.Node) bool { return n.Role == cluster.Host && int(n.Group) == g })
}

// except returns all nodes but some.
func (s *stage) except(names ...string) []string {
	return s.names(func(n cluster.Node) bool { return !slices.Contains(names, n.Name) })
}

// leader returns any sequencer if another fault keeps them all from leading.
func (s *stage) leader() string {
	ctx, cancel := context.WithTimeout(s.ctx, 2*time.Second)
	defer cancel()
	if name, err := s.Leader(ctx); err == nil {
		return name
	}
	return s.role(cluster.Sequencer)[0]
}

func target(names []string) string { return strings.Join(names, ",") }

func (s *stage) do(action launch.Action, names ...string) (processes []launch.Process) {
	if action == launch.Kill || action == launch.Wipe {
		s.counts.collect(hasty, s.File, names)
	}
	processes, err := s.Do(s.ctx, action, target(names))
	s.check(err)
	if action == launch.Start {
		s.excuse(names, false)
	}
	return processes
}

// awaitReady waits for nodes that have been mended, as long as no other fault is in force.
func (s *stage) awaitReady() {
	ctx, cancel := context.WithTimeout(s.ctx, patience)
	defer cancel()
	s.check(s.WaitReady(ctx, launch.All))
}

func (s *stage) awaitEnd(names []string) {
	running := func(p launch.Process) bool { return p.PID != 0 }
	for deadline := time.Now().Add(patience); slices.ContainsFunc(s.do(launch.Status, names...), running); s.sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			s.fail(fmt.Errorf("%v did not end", names))
		}
	}
}

// terminate asks nodes to stop, so that they write out what they hold in memory.
func (s *stage) terminate(names ...string) {
	s.excuse(names, true)
	s.counts.collect(hasty, s.File, names)
	for _, p := range s.do(launch.Status, names...) {
		if p.PID != 0 {
			s.check(syscall.Kill(p.PID, syscall.SIGTERM))
		}
	}
	s.awaitEnd(names)
}

func (s *stage) powerOff(keepPercent int, names ...string) {
	s.excuse(names, true)
	s.counts.collect(hasty, s.File, names)
	s.board.set(names, func(c *fault.Condition) { c.PowerOff, c.KeepPercent = true, keepPercent })
	s.awaitEnd(names)
	s.board.set(names, func(c *fault.Condition) { c.PowerOff = false })
}

func (s *stage) disk(name string) string   { return filepath.Join(s.dir, "nodes", name) }
func (s *stage) backup(name string) string { return filepath.Join(s.dir, "copies", name) }

// copyDisk keeps a copy of a running node's disk.
func (s *stage) copyDisk(name string) {
	s.do(launch.Pause, name)
	s.sleep(20 * time.Millisecond) // for the signal to reach every thread
	s.check(errors.Join(os.RemoveAll(s.backup(name)), os.CopyFS(s.backup(name), os.DirFS(s.disk(name)))))
	s.do(launch.Resume, name)
}

// rollBack kills a node, and gives it the copy of its disk.
func (s *stage) rollBack(name string) {
	s.do(launch.Wipe, name)
	s.check(os.CopyFS(s.disk(name), os.DirFS(s.backup(name))))
}

// flipBit damages one of a stopped node's files, larger ones more often, and names it.
func (s *stage) flipBit(r *rand.Rand, name string) (path string) {
	var total int64
	s.check(filepath.WalkDir(s.disk(name), func(file string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		info, err := entry.Info()
		if err == nil && info.Size() > 0 {
			weight := min(info.Size(), 16<<10)
			if total += weight; r.Int64N(total) < weight {
				path = file
			}
		}
		return err
	}))
	data, err := os.ReadFile(path)
	if err != nil {
		return "no file"
	}
	at := r.IntN(len(data))
	data[at] ^= 1 << r.IntN(8)
	s.check(os.WriteFile(path, data, 0o644))
	return fmt.Sprintf("byte %d of %s", at, strings.TrimPrefix(path, s.disk(name)+"/"))
}
