//go:build linux

package main

import (
	"cmp"
	"fmt"
	"iter"
	"maps"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

const (
	coresInSet = 4
	// A set of cores has this many shares.
	wholeSet = 2
)

// A cost is what a test takes, with all the processes that it starts.
type cost struct{ seconds, cpuSeconds float64 }

// unknownCost gives a test that was never recorded a set to itself, and an early start.
var unknownCost = cost{seconds: 60, cpuSeconds: 60 * coresInSet}

// needsIdleCores matches tests that use little CPU, but whose nodes time each other. A neighbour's burst of work would slow the wrong node.
<<<<<<< HEAD
var needsIdleCores = regexp.MustCompile(`SlowLeader|SlowLinks|LinksAloneBecomeSlow|DeposedLeadersLongerLog|OneHeavyTransaction|ManyWaitsForOneTransaction`)

// needsTwoSets matches tests that bound waits under a load which nearly fills four slow cores.
var needsTwoSets = regexp.MustCompile(`^Test(CallsThatReadTheBlockDoNotStopARealLane|ALoneEntry|RandomFaultsBesideTheAbuser|ADappBesideAStranger|Indexers)$`)

// shares is how much of its set a test takes. Two tests share a set only if each keeps under 15% of it busy, on average.
func (t *test) shares() int {
	if t.expected.cpuSeconds/t.expected.seconds < 0.15*coresInSet && !needsIdleCores.MatchString(t.name) {
||||||| d9dab741
// shares is how much of its set a test takes. Tests that share a set keep at most 60% of its cores busy, on average.
func (c cost) shares() int {
	switch cores := c.cpuSeconds / c.seconds; {
	case cores < 0.6:
		return wholeSet / 4
	case cores < 1.2:
=======
var needsIdleCores = regexp.MustCompile(`SlowLeader|SlowLinks|LinksAloneBecomeSlow|DeposedLeadersLongerLog`)

// shares is how much of its set a test takes. Tests that share a set keep at most 60% of its cores busy, on average.
func (t *test) shares() int {
	switch cores := t.expected.cpuSeconds / t.expected.seconds; {
	case needsIdleCores.MatchString(t.name):
	case cores < 0.6:
		return wholeSet / 4
	case cores < 1.2:
>>>>>>> faster
		return wholeSet / 2
	}
	return wholeSet
}

// scheduleAll runs the tests that need two sets, and then the others.
func scheduleAll(tests []*test, sets []string, run func(t *test, cores string) result) iter.Seq[result] {
	var pairs []string
	for pair := range slices.Chunk(sets, 2) {
		if len(pair) == 2 || pairs == nil {
			pairs = append(pairs, strings.Join(pair, ","))
		}
	}
	return func(yield func(result) bool) {
		for stage, cores := range [][]string{pairs, sets} {
			isOfOtherStage := func(t *test) bool { return needsTwoSets.MatchString(t.name) != (stage == 0) }
			for r := range schedule(slices.DeleteFunc(slices.Clone(tests), isOfOtherStage), cores, run) {
				if !yield(r) {
					return
				}
			}
		}
	}
}

// schedule runs each test on a set of cores that has room for it, the longest tests first, and yields the results as they come.
func schedule(tests []*test, sets []string, run func(t *test, cores string) result) iter.Seq[result] {
	type ended struct {
		result
		set int
	}
	return func(yield func(result) bool) {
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
			}
			e := <-endings
			taken[e.set] -= e.shares()
			if !yield(e.result) {
				return
			}
		}
	}
}

// coreSets divides the cores that this process may use, in taskset's notation. With under four cores, all make one set.
func coreSets() (sets []string, _ error) {
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return nil, err
	}
	var cores []string
	for core := 0; len(cores) < allowed.Count(); core++ {
		if allowed.IsSet(core) {
			cores = append(cores, strconv.Itoa(core))
		}
	}
	for set := range slices.Chunk(cores, coresInSet) {
		if len(set) == coresInSet || sets == nil {
			sets = append(sets, strings.Join(set, ","))
		}
	}
	return sets, nil
}

// readCosts takes lines of "FOLDER NAME SECONDS CPU_SECONDS".
func readCosts(path string) (map[string]cost, error) {
	text, err := os.ReadFile(path)
	costs := map[string]cost{}
	for line := range strings.Lines(string(text)) {
		var t test
		if _, err := fmt.Sscan(line, &t.folder, &t.name, &t.expected.seconds, &t.expected.cpuSeconds); err != nil {
			return nil, fmt.Errorf("%s: %q: %w", path, line, err)
		}
		costs[t.String()] = t.expected
	}
	return costs, err
}

func writeCosts(path string, costs map[string]cost) error {
	var text strings.Builder
	for _, name := range slices.Sorted(maps.Keys(costs)) {
		fmt.Fprintf(&text, "%s %.1f %.1f\n", name, max(costs[name].seconds, 0.1), costs[name].cpuSeconds)
	}
	return os.WriteFile(path, []byte(text.String()), 0o666)
}
