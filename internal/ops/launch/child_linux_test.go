package launch

import (
	"bufio"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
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
