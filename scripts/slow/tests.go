//go:build linux

package main

import (
	"cmp"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"weft.dev/weft/internal/ops/devnet"
)

// sharesANetwork is the folder whose tests share one network, and so run in one process.
const sharesANetwork = "./internal/gateway"

// A suite is the test functions that one process runs. Nearly every suite has only one.
type suite struct {
	folder string
	tests  []string
}

func (s *suite) name() string {
	if s.folder == sharesANetwork {
		return "(all)"
	}
	return s.tests[0]
}

func (s *suite) String() string { return s.folder + " " + s.name() }

var (
	slowTag  = regexp.MustCompile(`(?m)^//go:build (.* )?slow( |$)`)
	testFunc = regexp.MustCompile(`(?m)^func ((?:Test|Fuzz)\w+)\(\w+ \*testing\.[TF]\)`)
)

// find returns the slow tests whose "FOLDER NAME" matches a pattern.
func find(pattern string) (suites []*suite, _ error) {
	wanted, err := regexp.Compile(pattern)
	if err != nil {
		return nil, err
	}
	shared := &suite{folder: sharesANetwork}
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
			switch folder, name := "./"+filepath.Dir(path), string(match[1]); {
			case !wanted.MatchString(folder + " " + name):
			case folder == shared.folder:
				shared.tests = append(shared.tests, name)
			default:
				suites = append(suites, &suite{folder, []string{name}})
			}
		}
		return nil
	})
	if shared.tests != nil {
		suites = append(suites, shared)
	}
	if err == nil && len(suites) == 0 {
		err = fmt.Errorf("no slow test matches %q", pattern)
	}
	return suites, err
}

// build compiles the tests, and the programs that they run, into a folder.
func build(programs string, suites []*suite, atOnce int) error {
	var builds errgroup.Group
	builds.SetLimit(atOnce)
	compile := func(args ...string) error {
		if output, err := exec.Command("go", args...).CombinedOutput(); err != nil {
			return fmt.Errorf("go %s: %w\n%s", strings.Join(args, " "), err, output)
		}
		return nil
	}
	// These come first and alone, or else each of the other builds would compile the same packages.
	if err := compile("build", "-o", programs+"/", "./cmd/...", "./lab/promises"); err != nil {
		return err
	}
	for i, s := range suites {
		if !slices.ContainsFunc(suites[:i], func(earlier *suite) bool { return earlier.folder == s.folder }) {
			builds.Go(func() error { return compile("test", "-tags", "slow", "-c", "-o", s.binary(programs), s.folder) })
		}
	}
	return builds.Wait()
}

func (s *suite) binary(programs string) string { return filepath.Join(programs, s.folder, "test") }

func (s *suite) job(programs string, expected cost) *job {
	expected = cmp.Or(expected, unknownCost)
	cores := coresFor(s.folder, s.name(), expected)
	return &job{cores: cores, seconds: expected.seconds, mostlyWaits: cores == fewCores, run: func(cores []string) []result { return s.run(programs, cores) }}
}

// run gives the suite a temporary folder of its own. If it fails, that is kept, with its output.
func (s *suite) run(programs string, cores []string) []result {
	dir, err := os.MkdirTemp("", "slow")
	if err != nil {
		return []result{{name: s.String(), verdict: failed, output: err.Error()}}
	}
	command := onCores(cores, s.binary(programs), "-test.v", "-test.timeout=15m", "-test.run=^("+strings.Join(s.tests, "|")+")$")
	command.Dir, command.Env = s.folder, append(os.Environ(), devnet.Prebuilt+"="+programs, "TMPDIR="+dir)
	if len(cores) == fewCores { // nodes size their pools of workers by it, and should behave alike in every test
		command.Env = append(command.Env, fmt.Sprint("GOMAXPROCS=", usualCores))
	}
	output, took, err := measure(command)
	results := s.judge(output, err)
	results[0].suite, results[0].took = s.String(), took
	if i := slices.IndexFunc(results, func(r result) bool { return r.verdict == failed }); i < 0 {
		err = os.RemoveAll(dir)
	} else {
		results[i].output = fmt.Sprintf("%s\nIts whole output, folders and logs are in %s", excerpt(output, results[i].name), dir)
		err = os.WriteFile(filepath.Join(dir, "output.txt"), []byte(output), 0o666)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
	}
	return results
}

// judge reads each test's verdict from the output of the suite's process, which ended with err.
// A process also ends well if it ran no test, so only a test that says so has passed.
func (s *suite) judge(output string, err error) (results []result) {
	for _, test := range s.tests {
		r := result{name: s.folder + " " + test, verdict: failed}
		says := func(verdict string) bool { return strings.Contains(output, "\n--- "+verdict+": "+test+" (") }
		switch skippedCases := strings.Count(output, "--- SKIP: "+test+"/"); {
		case says("FAIL"):
		case says("SKIP"):
			_, logged, _ := strings.Cut(output, "=== RUN   "+test+"\n")
			line, _, _ := strings.Cut(logged, "\n")
			_, why, _ := strings.Cut(line, ": ")
			r.verdict, r.note = skipped, ": "+why
		case says("PASS") && skippedCases > 0:
			r.verdict, r.note = passed, fmt.Sprintf(", but skipped %d of its cases", skippedCases)
		case says("PASS"):
			r.verdict = passed
		}
		results = append(results, r)
	}
	if err != nil && !slices.ContainsFunc(results, func(r result) bool { return r.verdict == failed }) {
		results[0].verdict, results[0].note = failed, ": "+err.Error()
	}
	return results
}

// excerpt returns the lines that lead up to a test's failure, or else the last lines.
func excerpt(output, name string) string {
	const shown = 150
	_, test, _ := strings.Cut(name, " ")
	lines := strings.SplitAfter(output, "\n")
	end := len(lines)
	if i := slices.IndexFunc(lines, func(line string) bool { return strings.HasPrefix(line, "--- FAIL: "+test+" (") }); i >= 0 {
		end = min(end, i+shown/3) // a panic follows it
	}
	return strings.Join(lines[max(0, end-shown):end], "")
}
