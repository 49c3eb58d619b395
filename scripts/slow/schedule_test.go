//go:build linux

package main

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestEachJobRunsOnceOnCoresOfItsOwn(t *testing.T) {
	for _, size := range []int{1, 2, 6, 32} {
		synctest.Test(t, func(t *testing.T) {
			var cores []string
			for core := range size {
				cores = append(cores, fmt.Sprint(core))
			}
			var mu sync.Mutex
			owners := map[string]*job{}
			begin := func(j *job, given []string) {
				mu.Lock()
				defer mu.Unlock()
				for core, other := range owners {
					if slices.Contains(given, core) {
						t.Errorf("core %s of %d is given twice", core, size)
					}
					if other.isStage && !j.isStage && !j.mostlyWaits {
						t.Errorf("on %d cores, a busy test runs beside a stage", size)
					}
				}
				for _, core := range given {
					owners[core] = j
				}
				if len(given) != min(j.cores, size) {
					t.Errorf("a job that wants %d cores of %d gets %v", j.cores, size, given)
				}
			}
			end := func(given []string) {
				mu.Lock()
				defer mu.Unlock()
				for _, core := range given {
					delete(owners, core)
				}
			}
			var jobs []*job
			for i := range 90 {
				j := &job{cores: []int{fewCores, usualCores, manyCores}[i%3], seconds: float64(1 + i%7), mostlyWaits: i%3 == 0, isStage: i%30 == 29}
				j.run = func(given []string) []result {
					begin(j, given)
					time.Sleep(time.Duration(j.seconds) * time.Second)
					end(given)
					return []result{{name: fmt.Sprint(i)}}
				}
				jobs = append(jobs, j)
			}
			ran := map[string]int{}
			for r := range schedule(jobs, cores) {
				ran[r.name]++
			}
			for i := range jobs {
				if n := ran[fmt.Sprint(i)]; n != 1 {
					t.Errorf("on %d cores, job %d ran %d times", size, i, n)
				}
			}
		})
	}
}

func TestStagesBeginFirstAndThenTheLongest(t *testing.T) {
	named := func(name string, j job) *job {
		j.cores, j.run = 1, func([]string) []result { return []result{{name: name}} }
		return &j
	}
	var order []string
	for r := range schedule([]*job{named("short", job{seconds: 1}), named("long", job{seconds: 9}), named("stage", job{isStage: true})}, []string{"0"}) {
		order = append(order, r.name)
	}
	if got := strings.Join(order, " "); got != "stage long short" {
		t.Errorf("the order is: %s", got)
	}
}
