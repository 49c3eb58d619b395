// Package clocktest runs a test on the fake clock of testing/synctest, with a network in memory.
// Time then passes only while every goroutine waits, so a slow or stalled machine can't expire a time-out.
//
//	func TestSomething(t *testing.T) {
//		if clocktest.Run(t, TestSomething) {
//			return
//		}
//		c := nodetest.New(t, shape)
//
// Each such test runs in a child process of the test binary, because nodes and their libraries keep goroutines and
// channels for the life of a process, and those can belong to only one bubble. See journal/fake-clock.md.
package clocktest

import (
	"bytes"
	"flag"
	"io"
	"os"
	"os/exec"
	"path"
	"reflect"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"weft.dev/weft/internal/platform/uptime"
)

// childOf names the environment variable that tells a child process which test it is for.
const childOf = "WEFT_CLOCKTEST_CHILD"

// entered is set once this process has begun its one bubble.
var entered atomic.Bool

// Fake reports whether the caller runs on the fake clock.
func Fake() bool { return entered.Load() }

// Run runs the test on the fake clock, in parallel with others, and reports true: the caller then returns.
// If the caller is on the fake clock already, Run does nothing and reports false.
//
// It comes first in a test, after only a known.Bug mark. Subtests share their test's clock and network.
func Run(t *testing.T, test func(*testing.T)) (done bool) {
	t.Helper()
	if Fake() {
		return false
	}
	name := path.Ext(runtime.FuncForPC(reflect.ValueOf(test).Pointer()).Name())[1:]
	if strings.HasPrefix(name, "Test") && name != t.Name() {
		t.Fatalf("%s would run %s in its place", t.Name(), name)
	}
	if os.Getenv(childOf) == t.Name() {
		runInBubble(t, test)
	} else {
		runInChild(t)
	}
	return true
}

func runInChild(t *testing.T) {
	t.Helper()
	t.Parallel()
	binary, err := os.Executable()
	if err != nil {
		t.Fatal(err)
	}
	var output bytes.Buffer
	child := exec.Command(binary, childFlags(t)...)
	child.Env = slices.Concat(os.Environ(), childSettings, []string{childOf + "=" + t.Name()})
	child.Stdout = io.MultiWriter(t.Output(), &output)
	child.Stderr = child.Stdout
	if _, err := child.StdinPipe(); err != nil { // see endWithParent
		t.Fatal(err)
	}
	err = child.Run()
	ended := func(how string) bool { return bytes.Contains(output.Bytes(), []byte("--- "+how+": "+t.Name()+" (")) }
	switch {
	case err != nil:
		t.Fatalf("on the fake clock: %v", err)
	case ended("SKIP"):
		t.SkipNow()
	case !ended("PASS"):
		t.Fatal("the test did not run on the fake clock")
	}
}

// childFlags select this test, and those of its subtests that the parent was asked for.
func childFlags(t *testing.T) []string {
	levels := strings.Split(t.Name(), "/")
	for i, name := range levels {
		levels[i] = "^" + regexp.QuoteMeta(name) + "$"
	}
	if asked := strings.Split(flag.Lookup("test.run").Value.String(), "/"); len(asked) > len(levels) {
		levels = append(levels, asked[len(levels):]...)
	}
	flags := []string{"-test.v", "-test.run=" + strings.Join(levels, "/")}
	if deadline, ok := t.Deadline(); ok { // the child's goroutines are the ones worth a dump
		flags = append(flags, "-test.timeout="+max(time.Until(deadline)*19/20, time.Millisecond).String())
	}
	inherited := []string{"test.short", "test.skip", "test.parallel", "test.fullpath", "test.gocoverdir"}
	flag.Visit(func(f *flag.Flag) {
		if !strings.HasPrefix(f.Name, "test.") || slices.Contains(inherited, f.Name) {
			flags = append(flags, "-"+f.Name+"="+f.Value.String())
		}
	})
	return flags
}

func runInBubble(t *testing.T, test func(*testing.T)) {
	entered.Store(true)
	go endWithParent()
	uptime.FollowGoClock()
	useMemory()
	began := time.Now()
	passed := make(chan bool)
	go synctest.Test(t, func(*testing.T) {
		// A bubble begins in the year 2000, but packages have noted their start on the real clock.
		time.Sleep(time.Until(time.Unix(began.Unix()+2, 0)))
		// The T that synctest gives can't have subtests. This one can.
		passed <- testing.RunTests(regexp.MatchString, []testing.InternalTest{{Name: t.Name(), F: test}})
		<-passed // for ever: the bubble can't end, since the process's own goroutines don't
	})
	select {
	case ok := <-passed:
		if !ok {
			t.Fail()
		}
	case report := <-watchForStall():
		t.Fatal(report)
	}
}

// endWithParent leaves no process behind if the parent is killed. The parent holds the other end of the standard input.
func endWithParent() {
	_, _ = io.Copy(io.Discard, os.Stdin) // any end will do
	os.Exit(1)
}
