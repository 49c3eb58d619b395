package launch

import (
	"bufio"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"

	"golang.org/x/sync/errgroup"
)

func TestAPauseHasStoppedEveryThreadWhenItReturns(t *testing.T) {
	if os.Getenv("WEFT_TEST_SPIN") != "" {
		fmt.Println("spinning")
		for {
			_ = syscall.Getpid()
		}
	}
	spinner := exec.CommandContext(t.Context(), os.Args[0], "-test.run", t.Name())
	spinner.Env, spinner.SysProcAttr = append(os.Environ(), "WEFT_TEST_SPIN=1"), childAttributes()
	out, _ := spinner.StdoutPipe()
	if err := spinner.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = spinner.Wait() })
	bufio.NewScanner(out).Scan()
	for range 50 {
		_ = spinner.Process.Signal(syscall.SIGSTOP)
		awaitStop(spinner.Process.Pid)
		threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/status", spinner.Process.Pid))
		for _, path := range threads {
			if status, _ := os.ReadFile(path); !strings.Contains(string(status), "State:\tT") {
				t.Fatalf("a thread runs on:\n%.80s", status)
			}
		}
		if _ = spinner.Process.Signal(syscall.SIGCONT); len(threads) < 2 {
			t.Fatalf("it has %d threads", len(threads))
		}
	}
}

// A thread's end signals each child that was started from it. So a launcher that stops must end no thread.
func TestALauncherThatStopsEndsNoOtherChildOfItsProcess(t *testing.T) {
	var bystanders errgroup.Group
	var started sync.WaitGroup
	stopped := make(chan struct{})
	for range 16 { // on several threads
		started.Add(1)
		bystanders.Go(func() error {
			cat := exec.Command("cat")
			cat.SysProcAttr = childAttributes()
			input, err := cat.StdinPipe()
			err = errors.Join(err, cat.Start())
			started.Done()
			<-stopped
			return errors.Join(err, input.Close(), cat.Wait())
		})
	}
	started.Wait()
	for range 200 {
		launcher, err := Lock(Config{Dir: t.TempDir()})
		if err != nil {
			t.Fatal(err)
		}
		launcher.Stop()
	}
	close(stopped)
	if err := bystanders.Wait(); err != nil {
		t.Errorf("a child that was no launcher's ended with: %v", err)
	}
}
