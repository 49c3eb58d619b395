//go:build linux

// Command slow runs the slow tests: those in files with the build tag "slow", which start whole networks of real processes.
// scripts/slow.sh says how to call it.
//
// Many of these tests give a node only seconds to do something, so each gets cores that nothing else has meanwhile.
// costs.txt says how many a test needs, and which to begin with. CI's other stages get their cores from the same pool.
package main

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"time"
)

const passed, failed, skipped = "passed", "failed", "skipped"

// A result is how a test or a stage ended.
type result struct {
	name, verdict, note string
	output              string // what to show of a failure, at the end
	// Only a process's first result has these.
	suite string
	took  cost
}

func main() {
	var stages []*job
	record := flag.Bool("record", false, "write what each test took to "+costsFile)
	flag.Func("stage", "also run this, given as `CORES COMMAND`, on so many cores of its own", func(text string) error {
		stage, err := parseStage(text)
		stages = append(stages, stage)
		return err
	})
	var only part
	flag.Func("part", "run only the `small` or the large part", func(text string) (err error) {
		only, err = parsePart(text)
		return err
	})
	flag.Parse()
	allPassed, err := run(flag.Arg(0), only, stages, *record)
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
	}
	if err != nil || !allPassed {
		os.Exit(1)
	}
}

func run(pattern string, only part, jobs []*job, record bool) (allPassed bool, _ error) {
	costs, errCosts := readCosts()
	found, errFind := find(pattern)
	cores, errCores := ownCores()
	programs, err := os.MkdirTemp("", "programs")
	defer os.RemoveAll(programs)
	if err = errors.Join(err, errCosts, errFind, errCores); err != nil {
		return false, err
	}
	suites, left := divide(found, costs, only)
	began := time.Now()
	if err := build(programs, suites, max(1, len(cores)/2)); err != nil {
		return false, err
	}
	fmt.Printf("== the slow tests were built in %.0f s\n", time.Since(began).Seconds())

	for _, s := range suites {
		jobs = append(jobs, s.job(programs, costs[s.String()]))
	}
	began = time.Now()
	count, failures := map[string]int{}, ""
	for r := range schedule(jobs, cores) {
		if r.took != (cost{}) {
			r.note = fmt.Sprintf(" (%.0f s, and %.0f s of CPU; ended at %.0f s)%s", r.took.seconds, r.took.cpuSeconds, time.Since(began).Seconds(), r.note)
		}
		fmt.Printf("%s %s%s\n", r.verdict, r.name, r.note)
		if count[r.verdict]++; r.verdict == failed {
			failures += fmt.Sprintf("==> %s <==\n%s\n", r.name, r.output)
		} else if r.suite != "" {
			costs[r.suite] = r.took
		}
	}
	fmt.Printf("%s== the slow tests, and any stages beside them, took %.0f s\n", failures, time.Since(began).Seconds())
	if only != "" {
		fmt.Printf("== %d slow tests are left to the %s part: see docs/testing.md\n", left, only.other())
	}
	fmt.Printf("%d passed, %d failed, %d skipped\n", count[passed], count[failed], count[skipped])
	if !record {
		return failures == "", nil
	}
	if pattern == "" { // then the others are of tests that are gone
		maps.DeleteFunc(costs, func(name string, _ cost) bool {
			return !slices.ContainsFunc(found, func(s *suite) bool { return s.String() == name })
		})
	}
	return failures == "", writeCosts(costs)
}

// parseStage returns the job of a shell's command. That prints its output in one piece when it ends.
func parseStage(text string) (*job, error) {
	number, line, _ := strings.Cut(text, " ")
	cores, err := strconv.Atoi(number)
	if err != nil || cores < 1 || line == "" {
		return nil, errors.New("want a number of cores, and then a command")
	}
	return &job{cores: cores, isStage: true, run: func(cores []string) []result {
		output, took, err := measure(onCores(cores, "bash", "-c", line))
		r := result{name: "the stage `" + line + "`", verdict: passed, took: took}
		if fmt.Print(output); err != nil {
			r.verdict, r.output = failed, cmp.Or(failedLines(output), err.Error())
		}
		return []result{r}
	}}, nil
}

// failedLines returns the lines in which go test names what failed.
func failedLines(output string) (found string) {
	for line := range strings.Lines(output) {
		if strings.HasPrefix(line, "--- FAIL") || strings.HasPrefix(line, "FAIL\t") {
			found += line
		}
	}
	return found
}

func onCores(cores []string, command ...string) *exec.Cmd {
	return exec.Command("taskset", append([]string{"-c", strings.Join(cores, ",")}, command...)...)
}

// measure runs a command to its end.
func measure(command *exec.Cmd) (output string, took cost, err error) {
	command.WaitDelay = time.Second // a process that it left may hold its output open
	began := time.Now()
	printed, err := command.CombinedOutput()
	if errors.Is(err, exec.ErrWaitDelay) {
		err = nil
	}
	took.seconds = time.Since(began).Seconds()
	if state := command.ProcessState; state != nil {
		took.cpuSeconds = (state.UserTime() + state.SystemTime()).Seconds()
	}
	return string(printed), took, err
}
