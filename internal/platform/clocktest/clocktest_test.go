package clocktest_test

import (
	"flag"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/rpc"

	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/sockets/memory"
	"weft.dev/weft/internal/platform/uptime"
	"weft.dev/weft/internal/platform/wait"
)

func TestAYearPassesOnEveryClockWhileALockIsAwaited(t *testing.T) {
	if clocktest.Run(t, TestAYearPassesOnEveryClockWhileALockIsAwaited) {
		return
	}
	const year = 365 * 24 * time.Hour
	began, up := time.Now(), uptime.Now()
	var mu wait.Mutex
	mu.Lock()
	time.AfterFunc(year, mu.Unlock)
	if mu.Lock(); time.Since(began) != year || uptime.Now()-up != year {
		t.Errorf("%v passed, and %v of uptime", time.Since(began), uptime.Now()-up)
	}
}

type sleeper struct{}

func (sleeper) Sleep() { time.Sleep(time.Second) }

func TestHTTPAndWebSocketWaitOnTheFakeClock(t *testing.T) {
	if clocktest.Run(t, TestHTTPAndWebSocketWaitOnTheFakeClock) {
		return
	}
	server := rpc.NewServer()
	if err := server.RegisterName("test", sleeper{}); err != nil {
		t.Fatal(err)
	}
	for scheme, handler := range map[string]http.Handler{"http": server, "ws": server.WebsocketHandler(nil)} {
		client, err := clocktest.DialRPC(strings.Replace(clocktest.NewServer(t, handler).URL, "http", scheme, 1))
		if err != nil {
			t.Fatal(err)
		}
		defer client.Close()
		began := time.Now()
		if err := client.Call(nil, "test_sleep"); err != nil || time.Since(began) != time.Second+2*memory.Latency {
			t.Errorf("over %s, the call took %v: %v", scheme, time.Since(began), err)
		}
	}
}

var specimens = flag.Bool("specimens", false, "run TestSpecimen, which fails in several ways")

func TestSpecimen(t *testing.T) {
	if !*specimens {
		return
	}
	for name, test := range map[string]func(*testing.T){
		"passes": func(t *testing.T) { t.Log("short is", testing.Short()) },
		"skips":  func(t *testing.T) { t.Skip("a reason") },
		"fails":  func(t *testing.T) { t.Error("a complaint") },
		"panics": func(*testing.T) { go panic("a fright"); time.Sleep(time.Second) },
		"exits":  func(*testing.T) { os.Exit(0) },
		"nests": func(t *testing.T) {
			t.Run("good", func(t *testing.T) { t.Parallel() })
			t.Run("bad", func(t *testing.T) { t.Parallel(); t.Error("a complaint") })
		},
		"stalls": func(*testing.T) {
			var mu sync.Mutex
			mu.Lock()
			time.AfterFunc(time.Second, mu.Unlock)
			mu.Lock()
		},
	} {
		t.Run(name, func(t *testing.T) { clocktest.Run(t, test) })
	}
	t.Run("forgets", func(t *testing.T) { clocktest.Listen(t) })
	t.Run("mistakes", func(t *testing.T) { clocktest.Run(t, TestHTTPAndWebSocketWaitOnTheFakeClock) })
}

func TestEachEndOfATestIsReported(t *testing.T) {
	for name, want := range map[string]string{
		"passes":     `short is true.*\nPASS\n`,
		"skips":      `a reason.*\n    --- SKIP: TestSpecimen/skips .*\nPASS\n`,
		"fails":      `a complaint.*\nFAIL\n`,
		"panics":     `panic: a fright.*\nFAIL\n`,
		"exits":      `did not run.*\nFAIL\n`,
		"nests":      `a complaint.*\nFAIL\n`,
		"forgets":    `Begin it with.*\nFAIL\n`,
		"mistakes":   `in its place.*\nFAIL\n`,
		"nests/good": `--- PASS: TestSpecimen/nests/good .*\nPASS\n`,
		"stalls":     `clock has stopped.*sync.Mutex.Lock.*TestSpecimen.*\nFAIL\n`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			output, err := exec.Command(os.Args[0], "-specimens", "-test.v", "-test.short", "-test.run=TestSpecimen/"+name).CombinedOutput()
			if !regexp.MustCompile(`(?s)`+want).Match(output) || (err == nil) != strings.HasSuffix(want, `PASS\n`) {
				t.Errorf("%v:\n%s", err, output)
			}
		})
	}
}
