//go:build linux

package main

import (
	"cmp"
	"iter"
<<<<<<< HEAD
||||||| d9dab741
	"maps"
	"os"
=======
	"maps"
	"os"
	"regexp"
>>>>>>> faster
	"slices"
	"strconv"

	"golang.org/x/sys/unix"
)

<<<<<<< HEAD
// A job is a process, with all that it starts.
type job struct {
	cores   int     // how many it wants; a smaller machine gives it all that it has
	seconds float64 // how long it is expected to take
	// A stage keeps its cores full, and so slows the others down through the caches and the disk.
	// Beside a stage, only stages and jobs that mostly wait may begin.
	isStage, mostlyWaits bool
	run                  func(cores []string) []result
||||||| d9dab741
const (
	coresInSet = 4
	// A set of cores has this many shares.
	wholeSet = 4
)

// A cost is what a test takes, with all the processes that it starts.
type cost struct{ seconds, cpuSeconds float64 }

// unknownCost gives a test that was never recorded a set to itself, and an early start.
var unknownCost = cost{seconds: 60, cpuSeconds: 60 * coresInSet}

// shares is how much of its set a test takes. Tests that share a set keep at most 60% of its cores busy, on average.
func (c cost) shares() int {
	switch cores := c.cpuSeconds / c.seconds; {
	case cores < 0.6:
		return wholeSet / 4
	case cores < 1.2:
		return wholeSet / 2
	}
	return wholeSet
=======
const (
	coresInSet = 4
	// A set of cores has this many shares.
	wholeSet = 4
)

// A cost is what a test takes, with all the processes that it starts.
type cost struct{ seconds, cpuSeconds float64 }

// unknownCost gives a test that was never recorded a set to itself, and an early start.
var unknownCost = cost{seconds: 60, cpuSeconds: 60 * coresInSet}

// needsIdleCores matches tests that use little CPU, but whose nodes time each other. A neighbour's burst of work would slow the wrong node.
var needsIdleCores = regexp.MustCompile(`SlowLeader|SlowLinks|LinksAloneBecomeSlow|DeposedLeadersLongerLog`)

// shares is how much of its set a test takes. Tests that share a set keep at most 60% of its cores busy, on average.
func (t *test) shares() int {
	switch cores := t.expected.cpuSeconds / t.expected.seconds; {
	case needsIdleCores.MatchString(t.name):
	case cores < 0.6:
		return wholeSet / 4
	case cores < 1.2:
		return wholeSet / 2
	}
	return wholeSet
>>>>>>> faster
}

// schedule runs each job once, on cores that no other has meanwhile, and yields the results as they come.
//
// The stages begin first, and then the longest jobs. No job overtakes one that waits for cores, so a wide job can't starve.
func schedule(jobs []*job, cores []string) iter.Seq[result] {
	type ending struct {
		*job
		had     []string
		results []result
	}
	return func(yield func(result) bool) {
<<<<<<< HEAD
		free, stages, endings := slices.Clone(cores), 0, make(chan ending, len(jobs))
		waiting := slices.SortedStableFunc(slices.Values(jobs), byUrgency)
		mayBegin := func(j *job) bool { return stages == 0 || j.isStage || j.mostlyWaits }
		beginNext := func() bool {
			i := slices.IndexFunc(waiting, mayBegin)
			if i < 0 {
				return false
			}
			j, n := waiting[i], min(waiting[i].cores, len(cores))
			if n > len(free) {
				return false
			}
			given := slices.Clone(free[:n])
			free, waiting = free[n:], slices.Delete(waiting, i, i+1)
			if j.isStage {
				stages++
			}
			go func() { endings <- ending{j, given, j.run(given)} }()
			return true
		}
		for range jobs {
			for beginNext() {
||||||| d9dab741
		waiting := slices.SortedStableFunc(slices.Values(tests), func(a, b *test) int { return cmp.Compare(b.expected.seconds, a.expected.seconds) })
		taken, endings := make([]int, len(sets)), make(chan ended, len(tests))
		for range tests {
			// The emptiest set takes tests only in order, so that it drains for a long test that needs all of it.
			emptiest := slices.Index(taken, slices.Min(taken))
			for set, cores := range sets {
				passedOver := false
				waiting = slices.DeleteFunc(waiting, func(t *test) bool {
					if taken[set]+t.expected.shares() > wholeSet || passedOver && set == emptiest {
						passedOver = true
						return false
					}
					taken[set] += t.expected.shares()
					go func() { endings <- ended{run(t, cores), set} }()
					return true
				})
=======
		waiting := slices.SortedStableFunc(slices.Values(tests), func(a, b *test) int { return cmp.Compare(b.expected.seconds, a.expected.seconds) })
		taken, endings := make([]int, len(sets)), make(chan ended, len(tests))
		for range tests {
			// The emptiest set takes tests only in order, so that it drains for a long test that needs all of it.
			emptiest := slices.Index(taken, slices.Min(taken))
			for set, cores := range sets {
				passedOver := false
				waiting = slices.DeleteFunc(waiting, func(t *test) bool {
					if taken[set]+t.shares() > wholeSet || passedOver && set == emptiest {
						passedOver = true
						return false
					}
					taken[set] += t.shares()
					go func() { endings <- ended{run(t, cores), set} }()
					return true
				})
>>>>>>> faster
			}
			e := <-endings
<<<<<<< HEAD
			if free = append(free, e.had...); e.isStage {
				stages--
			}
			for _, r := range e.results {
				if !yield(r) {
					return
				}
||||||| d9dab741
			taken[e.set] -= e.expected.shares()
			if !yield(e.result) {
				return
=======
			taken[e.set] -= e.shares()
			if !yield(e.result) {
				return
>>>>>>> faster
			}
		}
	}
}

func byUrgency(a, b *job) int {
	switch {
	case a.isStage == b.isStage:
		return cmp.Compare(b.seconds, a.seconds)
	case a.isStage:
		return -1
	}
	return 1
}

// ownCores returns the numbers of the cores that this process may use.
func ownCores() (cores []string, _ error) {
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return nil, err
	}
	for core := 0; len(cores) < allowed.Count(); core++ {
		if allowed.IsSet(core) {
			cores = append(cores, strconv.Itoa(core))
		}
	}
	return cores, nil
}
