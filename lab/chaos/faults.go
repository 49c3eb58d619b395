package chaos

import (
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/launch"
	"weft.dev/weft/lab/checker"
	"weft.dev/weft/lab/fault"
)

// A run has rounds. Each begins with every node ready, and ends with every fault undone.
// It is a script, or else up to one mishap for each role, with trouble on the links and clocks.
//
// That keeps to the failure model: a disk forgets only while one other copy of its data is whole
// for a group or for history, and two for the sequencers.

// A mishap befalls some nodes, and is over when it returns.
type mishap struct {
	do      func(s *stage, r *rand.Rand, names []string)
	forgets bool
}

var mishaps = map[string]mishap{
	"kill":       {do: (*stage).kill},
	"pause":      {do: (*stage).pause},
	"slow":       {do: (*stage).slow},
	"isolate":    {do: (*stage).isolate},
	"power-loss": {do: (*stage).losePower},
	"full-disk":  {do: (*stage).fillDisk},
	"wipe":       {do: (*stage).wipe, forgets: true},
	"old-disk":   {do: (*stage).oldDisk, forgets: true},
	"bit-flip":   {do: (*stage).bitFlip, forgets: true},
}

// Troubles go with mishaps.
var troubles = map[string]func(*stage, *rand.Rand){
	"partition": (*stage).partition,
	"clock":     (*stage).clockJump,
}

// FaultNames lists what Config.Faults may hold.
func FaultNames() []string {
	return slices.Concat(slices.Sorted(maps.Keys(mishaps)), slices.Sorted(maps.Keys(troubles)), slices.Sorted(maps.Keys(scripts)), slices.Sorted(maps.Keys(procedures)), slices.Sorted(maps.Keys(lastingFaults)))
}

func allowed[T any](all map[string]T, wanted []string) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(all)), func(name string) bool { return wanted != nil && !slices.Contains(wanted, name) })
}

// round draws faults from those wanted, and lets them happen.
func (s *stage) round(r *rand.Rand, wanted []string) {
	s.awaitReady()
	mishapNames, troubleNames, scriptNames := allowed(mishaps, wanted), allowed(troubles, wanted), allowed(scripts, wanted)
	if names := allowed(procedures, wanted); wanted != nil && len(names) > 0 && r.IntN(len(wanted)) < len(names) {
		procedures[pick(r, names)](s, r)
		return
	}
	if names := allowed(lastingFaults, wanted); wanted != nil && len(names) > 0 && r.IntN(len(wanted)-len(allowed(procedures, wanted))) < len(names) {
		lastingFaults[pick(r, names)](s, r)
		return
	}
	if len(scriptNames) > 0 && (r.IntN(5) < 2 || len(mishapNames)+len(troubleNames) == 0) {
		scripts[pick(r, scriptNames)](s, r)
		return
	}
	s.disturb(r, mishapNames, troubleNames)
}

// disturb lets some of the mishaps and troubles happen, each within half a second.
func (s *stage) disturb(r *rand.Rand, mishapNames, troubleNames []string) {
	var running sync.WaitGroup
	defer running.Wait()
	start := func(do func(*rand.Rand)) {
		own := rand.New(rand.NewPCG(r.Uint64(), 0))
		running.Go(func() {
			s.sleep(between(own, 0, 500))
			do(own)
		})
	}
	for _, name := range troubleNames {
		if r.IntN(4) == 0 || len(mishapNames) == 0 {
			start(func(r *rand.Rand) { troubles[name](s, r) })
		}
	}
	roles := []cluster.Role{cluster.Sequencer, cluster.Host, cluster.Gateway, cluster.Relay, cluster.History, cluster.Lane}
	sure := r.IntN(2)
	for i, role := range roles {
		if len(mishapNames) > 0 && len(s.role(role)) > 0 && (r.IntN(2) == 0 || i == sure) {
			m := mishaps[pick(r, mishapNames)]
			start(func(r *rand.Rand) { m.do(s, r, s.victims(r, role, m.forgets)) })
		}
	}
}

// victims draws one node of a role, or several, or a whole group.
func (s *stage) victims(r *rand.Rand, role cluster.Role, forgets bool) []string {
	names := s.role(role)
	if role == cluster.Host {
		names = s.group(r.IntN(s.File.Groups))
	}
	return s.victimsAmong(r, role, names, forgets)
}

// victimsAmong is victims for given nodes: all of a role's, or all of one group's hosts.
func (s *stage) victimsAmong(r *rand.Rand, role cluster.Role, names []string, forgets bool) []string {
	r.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	most := len(names)
	switch {
	case role == cluster.Sequencer && r.IntN(2) == 0:
		return []string{s.leader()}
	case role == cluster.Sequencer && forgets:
		most = (most - 1) / 2
	case role == cluster.Host && forgets:
		most--
	case role == cluster.History && forgets:
		most = 1
	}
	return names[:1+r.IntN(most)]
}

func between(r *rand.Rand, leastMs, mostMs int) time.Duration {
	return time.Duration(leastMs+r.IntN(mostMs-leastMs)) * time.Millisecond
}

// while keeps a fault in force.
func (s *stage) while(r *rand.Rand) { s.sleep(between(r, 100, 1400)) }

func (s *stage) kill(r *rand.Rand, names []string) {
	defer s.note(&checker.Fault{}, "%v killed", names)()
	s.do(launch.Kill, names...)
	s.while(r)
	s.do(launch.Start, names...)
	if r.IntN(4) == 0 { // and again, while they start
		s.sleep(between(r, 10, 200))
		s.do(launch.Kill, names...)
		s.do(launch.Start, names...)
	}
}

func (s *stage) pause(r *rand.Rand, names []string) {
	defer s.note(&checker.Fault{}, "%v paused", names)()
	s.do(launch.Pause, names...)
	s.while(r)
	s.do(launch.Resume, names...)
}

// slow lets nodes run for a tenth of the time.
func (s *stage) slow(r *rand.Rand, names []string) {
	defer s.note(&checker.Fault{}, "%v ten times slower", names)()
	for range 10 + r.IntN(20) {
		s.do(launch.Pause, names...)
		s.sleep(45 * time.Millisecond)
		s.do(launch.Resume, names...)
		s.sleep(5 * time.Millisecond)
	}
}

func (s *stage) isolate(r *rand.Rand, names []string) { s.separate(r, names, s.except(names...)) }

func (s *stage) partition(r *rand.Rand) {
	side := s.names(func(cluster.Node) bool { return r.IntN(2) == 0 })
	// Some nodes may reach both sides.
	s.separate(r, side, slices.DeleteFunc(s.except(side...), func(string) bool { return r.IntN(4) == 0 }))
}

var cutWays = []string{"not heard by", "deaf to", "cut off from", "cut off from"}

func (s *stage) separate(r *rand.Rand, a, b []string) {
	way := r.IntN(4)
	defer s.note(&checker.Fault{}, "%v %s %v", a, cutWays[way], b)()
	if way != 1 {
		defer s.board.cut(a, b)()
	}
	if way != 0 {
		defer s.board.cut(b, a)()
	}
	s.sleep(between(r, 100, 2000))
}

func (s *stage) losePower(r *rand.Rand, names []string) {
	keep := pick(r, []int{0, 0, 50})
	defer s.note(&checker.Fault{}, "%v lose power, keeping %d%% of what is not synced", names, keep)()
	s.powerOff(keep, names...)
	s.while(r)
	s.do(launch.Start, names...)
}

// fillDisk lets nodes stop on a full disk, and even try to start on one.
func (s *stage) fillDisk(r *rand.Rand, names []string) {
	defer s.note(&checker.Fault{}, "%v have a full disk", names)()
	s.excuse(names, true)
	s.board.set(names, func(c *fault.Condition) { c.DiskFull = true })
	s.while(r)
	if r.IntN(2) == 0 {
		s.do(launch.Kill, names...)
		_, err := s.Do(s.ctx, launch.Start, target(names))
		s.check(err)
		s.sleep(300 * time.Millisecond)
	}
	s.board.set(names, func(c *fault.Condition) { c.DiskFull = false })
	s.sleep(300 * time.Millisecond) // for those that are stopping
	s.do(launch.Start, names...)
}

func (s *stage) wipe(r *rand.Rand, names []string) {
	defer s.note(&checker.Fault{Forgot: true}, "%v lose their disks", names)()
	s.do(launch.Wipe, names...)
	s.sleep(between(r, 0, 500))
	s.do(launch.Start, names...)
}

func (s *stage) oldDisk(r *rand.Rand, names []string) {
	defer s.note(&checker.Fault{Forgot: true}, "%v get older copies of their disks", names)()
	for _, name := range names {
		s.copyDisk(name)
	}
	s.while(r)
	for _, name := range names {
		s.rollBack(name)
	}
	s.do(launch.Start, names...)
}

// bitFlip takes one node only, since damage may lie unnoticed into later rounds.
func (s *stage) bitFlip(r *rand.Rand, names []string) {
	name := names[0]
	s.terminate(name)
	defer s.note(&checker.Fault{Forgot: true}, "%s has a bit flipped in %s", name, s.flipBit(r, name))()
	s.do(launch.Start, name)
}

// clockJump sets the leader's clock wrong, or all the sequencers'. No other node reads a wall clock.
func (s *stage) clockJump(r *rand.Rand) {
	names, by := s.role(cluster.Sequencer), pick(r, []time.Duration{time.Second, 30 * time.Second, 2 * time.Hour})
	if r.IntN(2) == 0 {
		by = -by
	}
	if r.IntN(2) == 0 {
		names = []string{s.leader()}
	}
	defer s.note(&checker.Fault{}, "the clocks of %v jump by %v", names, by)()
	s.board.set(names, func(c *fault.Condition) { c.ClockError = by })
	s.while(r)
	s.board.set(names, func(c *fault.Condition) { c.ClockError = 0 })
}
