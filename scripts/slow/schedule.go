//go:build linux

package main

import (
	"cmp"
	"iter"
	"slices"
	"strconv"

	"golang.org/x/sys/unix"
)

// A job is a process, with all that it starts.
type job struct {
	cores   int     // how many it wants; a smaller machine gives it all that it has
	seconds float64 // how long it is expected to take
	// A stage keeps its cores full, and so slows the others down through the caches and the disk.
	// Beside a stage, only stages and jobs that mostly wait may begin.
	isStage, mostlyWaits bool
	run                  func(cores []string) []result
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
			}
			e := <-endings
			if free = append(free, e.had...); e.isStage {
				stages--
			}
			for _, r := range e.results {
				if !yield(r) {
					return
				}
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
