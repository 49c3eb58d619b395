//go:build linux

// Command slow runs the slow tests: those in files with the build tag "slow", which start whole networks of real processes.
// scripts/slow.sh says how to call it.
//
// Many of these tests give a node only seconds to do something, so they must not starve each other. Each runs on a set of four cores, and a few on two sets.
// Most of them mostly wait, and share their set with another that does. costs.txt says which those are, and which tests to begin with.
package main

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"weft.dev/weft/internal/ops/devnet"
)

const (
	costsFile  = "scripts/slow/costs.txt"
	shownLines = 150 // of a failed test's output
)

// A test is one test function.
type test struct {
	folder, name string
	expected     cost
}

func (t *test) String() string { return t.folder + " " + t.name }

// A result is how a test ended.
type result struct {
	*test
	verdict, note, output string
	took                  cost
}

func main() {
	record := flag.Bool("record", false, "write what each test took to "+costsFile)
	flag.Parse()
	if err := run(cmp.Or(flag.Arg(0), "."), *record); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func run(pattern string, record bool) error {
	costs, err := readCosts(costsFile)
	if err != nil {
		return err
	}
	tests, err := find(pattern, costs)
	if err != nil {
		return err
	}
	sets, err := coreSets()
	if err != nil {
		return err
	}
	work, err := os.MkdirTemp("", "slow")
	if err != nil {
		return err
	}
	defer os.RemoveAll(work)
	if err := build(work, tests); err != nil {
		return err
	}

	count, failures := map[string]int{}, ""
	for r := range scheduleAll(tests, sets, func(t *test, cores string) result { return t.run(work, cores) }) {
		fmt.Printf("%s %v (%.0f s)%s\n", r.verdict, r.test, r.took.seconds, r.note)
		switch count[r.verdict]++; r.verdict {
		case "failed":
			lines := strings.SplitAfter(r.output, "\n")
			failures += fmt.Sprintf("==> %v <==\n%s\n", r.test, strings.Join(lines[max(0, len(lines)-shownLines):], ""))
		default:
			costs[r.test.String()] = r.took
		}
	}
	fmt.Printf("%s%d passed, %d failed, %d skipped\n", failures, count["passed"], count["failed"], count["skipped"])
	if record {
		err = writeCosts(costsFile, costs)
	}
	if failures != "" {
		return errors.Join(err, errors.New("some slow tests failed"))
	}
	return err
}

var (
	slowTag  = regexp.MustCompile(`(?m)^//go:build (.* )?slow( |$)`)
	testFunc = regexp.MustCompile(`(?m)^func ((?:Test|Fuzz)\w+)\(\w+ \*testing\.[TF]\)`)
)

// find returns the slow tests whose "FOLDER NAME" matches a pattern.
func find(pattern string, costs map[string]cost) (tests []*test, _ error) {
	wanted, err := regexp.Compile(pattern)
	if err != nil {
		return nil, err
	}
	err = filepath.WalkDir(".", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() && path != "." && (entry.Name() == "node_modules" || entry.Name()[0] == '.') {
			return fs.SkipDir
		} else if err != nil || !strings.HasSuffix(path, "_test.go") {
			return err
		}
		source, err := os.ReadFile(path)
		if err != nil || !slowTag.Match(source) {
			return err
		}
		for _, match := range testFunc.FindAllSubmatch(source, -1) {
			if t := (&test{folder: "./" + filepath.Dir(path), name: string(match[1])}); wanted.MatchString(t.String()) {
				t.expected = cmp.Or(costs[t.String()], unknownCost)
				tests = append(tests, t)
			}
		}
		return nil
	})
	if err == nil && len(tests) == 0 {
		err = fmt.Errorf("no slow test matches %q", pattern)
	}
	return tests, err
}

// build compiles the tests and the commands into a folder.
func build(work string, tests []*test) error {
	var builds errgroup.Group
	builds.SetLimit(4)
	compile := func(args ...string) {
		builds.Go(func() error {
			if output, err := exec.Command("go", args...).CombinedOutput(); err != nil {
				return fmt.Errorf("go %s: %w\n%s", strings.Join(args, " "), err, output)
			}
			return nil
		})
	}
	compile("build", "-o", work+"/", "./cmd/...")
	for i, t := range tests {
		if !slices.ContainsFunc(tests[:i], func(earlier *test) bool { return earlier.folder == t.folder }) {
			compile("test", "-tags", "slow", "-c", "-o", t.binary(work), t.folder)
		}
	}
	return builds.Wait()
}

func (t *test) binary(work string) string { return filepath.Join(work, t.folder, "test") }

func (t *test) run(work, cores string) result {
	command := exec.Command("taskset", "-c", cores, t.binary(work), "-test.v", "-test.timeout=15m", "-test.run=^"+t.name+"$")
	command.Dir, command.Env, command.WaitDelay = t.folder, append(os.Environ(), devnet.Prebuilt+"="+work), time.Second
	began := time.Now()
	output, err := command.CombinedOutput()
	r := result{test: t, verdict: "passed", output: string(output), took: cost{seconds: time.Since(began).Seconds()}}
	if state := command.ProcessState; state != nil {
		r.took.cpuSeconds = (state.UserTime() + state.SystemTime()).Seconds()
	}
	skippedCases := strings.Count(r.output, "--- SKIP: "+t.name+"/")
	switch {
	case err != nil && !errors.Is(err, exec.ErrWaitDelay):
		r.verdict, r.output = "failed", r.output+err.Error()
	case strings.Contains(r.output, "--- SKIP: "+t.name+" "):
		_, why, _ := strings.Cut(strings.Split(r.output, "\n")[1], ": ")
		r.verdict, r.note = "skipped", ": "+why
	case !strings.Contains(r.output, "--- PASS: "+t.name+" "): // a process also ends well if it ran no test
		r.verdict = "failed"
	case skippedCases > 0:
		r.note = fmt.Sprintf(", but skipped %d of its cases", skippedCases)
	}
	return r
}
