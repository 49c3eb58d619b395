package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/ops/backup"
	"weft.dev/weft/internal/ops/launch"
	"weft.dev/weft/internal/ops/membership"
	"weft.dev/weft/internal/ops/restore"
	"weft.dev/weft/lab/fault"
)

// In these scripts an operator follows the guides, and trusts nothing but /readyz and what each command says.

// keepers returns each set of nodes that hold the same data, in random order.
func (s *stage) keepers() [][]string {
	sets := [][]string{s.role(cluster.Sequencer, cluster.Relay), s.role(cluster.History)}
	for g := range groups {
		sets = append(sets, s.group(g))
	}
	for i, names := range sets {
		sets[i] = s.some(len(names), names)
	}
	return sets
}

// eachSet does something to all sets of keepers at once.
func (s *stage) eachSet(do func(names []string, r *rand.Rand)) {
	var parts []func()
	for _, names := range s.keepers() {
		r := fork(s.r)
		parts = append(parts, func() { do(names, r) })
	}
	together(parts...)
}

// replaceDisks gives each node an empty disk as soon as the one before is ready. Some lose power at that moment.
func (s *stage) replaceDisks(names []string, r *rand.Rand) {
	for _, name := range names {
		if s.strike(minor(name), wiped, r.Float64()); r.IntN(2) == 0 {
			s.strike(minor(name), powerless, 0)
		}
	}
}

func eachDisk(s *stage) {
	s.rest(15) // so that the beginning has been pruned
	for range 2 {
		s.eachSet(s.replaceDisks)
		s.rest(3)
	}
}

func flipAndReplace(s *stage) {
	s.rest(15)
	for range 2 {
		s.eachSet(func(names []string, r *rand.Rand) {
			s.strike(minor(names[0]), damagedData, 0.1+r.Float64())
			s.replaceDisks(names[1:], r)
		})
		s.rest(3)
	}
}

// damagedData flips a bit where a node does not look as it starts, and a copy could take it along.
var damagedData = mishap{what: "given damaged data, and away", forgets: true, do: func(s *stage, names []string, d time.Duration) {
	s.terminate(names)
	for _, name := range names {
		s.flipBitOf(name, rand.New(rand.NewPCG(s.record.Seed, uint64(d))), func(path string) bool {
			folder, kind := filepath.Base(filepath.Dir(path)), filepath.Ext(path)
			return folder == "segments" || (folder == "state" || folder == "relay") && (kind == ".sst" || kind == ".blob" || kind == ".seg" || kind == ".idx")
		})
	}
	s.wait(d)
	s.start(names...)
}}

func growth(s *stage) {
	grow := func(names ...string) {
		for _, name := range names {
			s.edit(Fault{What: name + " is added", Class: tolerated}, func(ctx context.Context, e *membership.Editor) error {
				return e.Add(ctx, []cluster.Node{{Name: name, Role: cluster.Sequencer}}, "", true)
			})
		}
		s.rest(2)
	}
	// Sequencers come back with disks on which they are a majority, and hear everybody but the true one.
	secede := func(m mishap, sequencers []string, others ...string) {
		apart := parted("", without(s.role(cluster.Sequencer), sequencers...), true, true, false)
		s.strike(minor(slices.Concat(sequencers, others)...), mishap{what: m.what + " from the other sequencers", forgets: true, do: func(s *stage, names []string, d time.Duration) {
			s.do(launch.Kill, names...)
			together(func() { apart.do(s, sequencers, d) }, func() { m.do(s, names, d/20) })
		}}, 7)
		s.rest(2)
	}
	oneOfEach := func() []string {
		names := slices.Concat(s.some(1, s.role(cluster.Gateway)), s.role(cluster.History)[:1])
		for g := range groups {
			names = append(names, s.group(g)[0])
		}
		return names
	}
	first, second := s.role(cluster.Sequencer), []string{"sequencer-1", "sequencer-2"}
	s.copyDisks(s.names(nil)...)
	grow(second...)
	secede(rolledBack, first, append(oneOfEach(), s.role(cluster.Relay)...)...)
	secede(wiped, first)
	s.copyDisks(second...)
	grow("sequencer-3", "sequencer-4")
	secede(rolledBack, second)

	// The old disks know of nodes that are gone, and not of their heirs.
	for i, old := range slices.Concat(first, s.role(cluster.Relay), s.group(s.r.IntN(groups))[1:]) {
		heir := cluster.Node{Name: fmt.Sprint("heir-", i)}
		s.edit(Fault{What: old + " is replaced by " + heir.Name, Class: tolerated, Nodes: []string{old}}, func(ctx context.Context, e *membership.Editor) error {
			return e.Replace(ctx, old, heir, "", false)
		})
	}
	secede(rolledBack, second, oneOfEach()...)
}

func goneBack(s *stage) {
	all := s.role(cluster.Sequencer)
	for round := range 3 {
		losers, laggard := all, []string(nil)
		switch round {
		case 1: // the one that keeps its disk has missed the end
			laggard = s.some(1, without(all, s.leader()...))
			losers = without(all, laggard...)
		case 2: // no relay has the end
			losers = s.role(cluster.Sequencer, cluster.Relay)
		}
		struck := slices.Concat(losers, laggard)
		s.copyDisks(losers...)
		s.rest(2)
		s.during(Fault{What: fmt.Sprint(losers, " go back together, and later get their newest disks again"), Class: severe, Nodes: struck, Forgets: true}, func() {
			if laggard != nil {
				s.do(launch.Kill, laggard...)
				s.rest(2)
			}
			s.do(launch.Kill, struck...)
			newest := func(name string) string { return s.copyOf(name + ".newest") }
			for _, name := range struck {
				s.check(errors.Join(os.RemoveAll(newest(name)), os.CopyFS(newest(name), os.DirFS(s.disk(name)))))
			}
			s.during(Fault{What: "no sequencer has the whole log", Class: severe, NoQuorum: true}, func() {
				s.rollBack(losers...)
				s.start(struck...)
				s.rest(7)
				for _, p := range s.do(launch.Wipe, struck...) {
					s.check(os.CopyFS(p.Dir, os.DirFS(newest(p.Name))))
				}
			})
			s.start(struck...)
		}, s.names(nil)...)
		s.rest(6)
	}
}

func hanging(reads bool) mishap {
	return hangingOn(map[bool]string{false: "writes", true: "reads and writes"}[reads], true, reads)
}

func hangingOn(what string, writes, reads bool) mishap {
	return mishap{what: "disk hangs on " + what, silent: true, do: func(s *stage, names []string, d time.Duration) {
		s.board.Set(names, func(c *fault.Condition) { c.WritesHang, c.ReadsHang = writes, reads })
		s.hold(d)
		s.board.Set(names, func(c *fault.Condition) { c.WritesHang, c.ReadsHang = false, false })
	}}
}

func hangingDisks(s *stage) {
	for _, next := range []func() Fault{
		func() Fault { return minor(s.leader()...) },
		func() Fault {
			return minor(slices.Concat(s.role(cluster.Relay), s.role(cluster.History)[:1], s.twoOfEachGroup())...)
		},
		func() Fault { return s.down(s.r.IntN(groups)) },
	} {
		for _, reads := range []bool{false, true} {
			s.strike(next(), hanging(reads), 10)
			s.rest(3)
		}
	}
}

func (s *stage) backup() *backup.Backup {
	return &backup.Backup{FS: vfs.Default, Dir: filepath.Join(s.dir, "backup"), Cluster: must(cluster.Load(s.network.ClusterFile)), Log: slog.New(slog.DiscardHandler)}
}

func (s *stage) backUp(ctx context.Context, schedule backup.Schedule) error {
	operator := s.dial()
	defer operator.Close()
	return s.backup().Keep(ctx, operator, schedule)
}

func (s *stage) keepBackingUp(schedule backup.Schedule) (stop func()) {
	var keeping sync.WaitGroup
	running, cancel := context.WithCancel(s.ctx)
	keeping.Go(func() {
		if err := s.backUp(running, schedule); running.Err() == nil {
			s.operated("K1", errors.Join(errors.New("it ended"), err), "the backup")
		}
	})
	return func() { cancel(); keeping.Wait() }
}

func restores(s *stage) {
	once, cancel := context.WithTimeout(s.ctx, patience)
	defer cancel()
	s.operated("K1", s.backUp(once, backup.Schedule{}), "one round of the backup")

	defer s.keepBackingUp(backup.Schedule{Every: time.Hour})()
	s.rest(12) // so that the snapshots are older than the retention
	for i, g := range s.r.Perm(groups)[:3] {
		s.restore(g, []float64{1, 13, 4}[i])
		s.rest(6)
	}
}

// restore has a group lose every disk, and restores one host from the backup some seconds later.
func (s *stage) restore(g int, seconds float64) {
	f, restored := s.down(g), pick(s.r, s.group(g))
	f.What, f.Forgets = fmt.Sprintf("group %d loses every disk, and %s is restored from the backup", g, restored), true
	s.during(f, func() {
		s.do(launch.Wipe, f.Nodes...)
		s.rest(seconds)
		_, err := restore.Group(s.ctx, s.backup(), entry.Group(g), vfs.Default, s.disk(restored))
		s.operated("K1", err, f.What)
		s.start(f.Nodes...)
	}, f.Nodes...)
}
