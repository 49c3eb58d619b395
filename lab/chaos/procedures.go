package chaos

import (
	"context"
	"math/rand/v2"
	"slices"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/launch"
	"weft.dev/weft/lab/checker"
)

// A procedure is a script in which an operator follows the guide. It takes several rounds' time, so one comes only
// if it is asked for, or after the last round of a run that has all faults and at least procedureRounds.
var procedures = map[string]func(*stage, *rand.Rand){
	"each-disk":     (*stage).replaceEachDisk,
	"flip-replace":  (*stage).flipAndReplace,
	"before-change": (*stage).diskFromBeforeAChange,
}

const procedureRounds = 4

// lastProcedure draws the procedure that ends a run, if any. It has a stream of its own, so the rounds draw what they would without it.
func lastProcedure(config Config) (name string, r *rand.Rand) {
	r = rand.New(rand.NewPCG(config.Seed, 4))
	if config.Faults == nil && config.Rounds >= procedureRounds && r.IntN(2) == 0 {
		name = pick(r, allowed(procedures, nil))
	}
	return name, r
}

// copies draws the nodes that keep the same data, in random order: all relays, or one group's hosts.
func (s *stage) copies(r *rand.Rand) []string {
	names := append(s.role(cluster.Sequencer), s.role(cluster.Relay)...)
	if r.IntN(2) == 0 {
		names = s.group(r.IntN(s.File.Groups))
	}
	r.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	return names
}

// replaceInTurn gives each node an empty disk, and waits for nothing but its own /readyz. Some then lose power at once.
func (s *stage) replaceInTurn(r *rand.Rand, names []string) {
	awaitReady := func(name string) {
		ctx, cancel := context.WithTimeout(s.ctx, patience)
		defer cancel()
		s.check(s.WaitReady(ctx, name))
	}
	for _, name := range names {
		end := s.note(&checker.Fault{Forgot: true}, "%s gets an empty disk", name)
		s.do(launch.Wipe, name)
		s.do(launch.Start, name)
		if awaitReady(name); r.IntN(2) == 0 {
			s.powerOff(0, name)
			s.do(launch.Start, name)
			awaitReady(name)
		}
		end()
	}
}

func (s *stage) replaceEachDisk(r *rand.Rand) { s.replaceInTurn(r, s.copies(r)) }

// flipAndReplace damages one copy, and then replaces all the others.
func (s *stage) flipAndReplace(r *rand.Rand) {
	names := s.copies(r)
	s.bitFlip(r, names)
	s.awaitReady()
	s.replaceInTurn(r, names[1:])
}

// diskFromBeforeAChange gives a node the disk that it had before another was replaced.
func (s *stage) diskFromBeforeAChange(r *rand.Rand) {
	name := s.copies(r)[0]
	s.copyDisk(name)
	s.replace(r)
	s.awaitReady()
	if slices.Contains(s.except(), name) {
		defer s.note(&checker.Fault{Forgot: true}, "%s gets its disk from before that", name)()
		s.rollBack(name)
		s.do(launch.Start, name)
	}
}
