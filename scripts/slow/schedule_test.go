//go:build linux

package main

import (
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestEachTestRunsOnceAndABusyTestHasItsCoresToItself(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var tests []*test
		for i := range 60 {
			seconds := float64(1 + i%7)
			tests = append(tests, &test{name: fmt.Sprint(i), expected: cost{seconds, seconds * []float64{0.1, 0.7, 3}[i%3]}})
		}
		var mu sync.Mutex
		taken, ran := map[string]int{}, map[*test]int{}
		take := func(cores string, shares int) {
			mu.Lock()
			defer mu.Unlock()
			if taken[cores] += shares; taken[cores] > wholeSet {
				t.Errorf("cores %s have %d shares taken", cores, taken[cores])
			}
		}
		for r := range schedule(tests, []string{"0-3", "4-7"}, func(one *test, cores string) result {
			take(cores, one.shares())
			time.Sleep(time.Duration(one.expected.seconds) * time.Second)
			take(cores, -one.shares())
			return result{test: one}
		}) {
			ran[r.test]++
		}
		for _, one := range tests {
			if ran[one] != 1 {
				t.Errorf("test %s ran %d times", one.name, ran[one])
			}
		}
	})
}
