package clocktest

import (
	"bytes"
	"regexp"
	"runtime/metrics"
	"runtime/pprof"
	"slices"
	"strings"
	"time"
)

const (
	// A bubble has stalled if so many looks in a row find it at the same waits. They are counted, and not timed,
	// so that a process that was stopped for a while does not seem stalled.
	stallLooks   = 4
	lookInterval = 2 * time.Second
	// A loop that never sleeps stops the clock too. If it makes calls, their timers keep all of them in memory.
	maxHeapBytes = 8 << 30
)

var (
	// inBubble matches the first line of a goroutine's stack, and captures its state.
	inBubble = regexp.MustCompile(`^goroutine \d+ \[([^,\]]*).*synctest bubble`)
	// holdsClock matches the states in which a goroutine waits, and yet keeps the fake clock from moving.
	holdsClock = regexp.MustCompile(`^(sync\.|chan |select|IO wait|semacquire)`)
)

// watchForStall delivers a report if the fake clock has stopped for good. It must be called outside the bubble.
func watchForStall() <-chan string {
	report := make(chan string, 1)
	go func() {
		var before []string
		heap := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
		for same := 0; ; {
			time.Sleep(lookInterval)
			var dump bytes.Buffer
			_ = pprof.Lookup("goroutine").WriteTo(&dump, 2) // a buffer takes everything
			if metrics.Read(heap); heap[0].Value.Uint64() > maxHeapBytes {
				report <- "the test has used too much memory. Does a loop wait for time to pass, without a sleep?\n\n" + dump.String()
				return
			}
			ids, stacks := holders(dump.String())
			if same++; len(ids) == 0 || !slices.Equal(ids, before) {
				same = 1
			}
			if before = ids; same == stallLooks {
				report <- "the fake clock has stopped. It can't move while a goroutine waits for a sync.Mutex, a real socket or a channel from outside the test. " +
					"A lock that is held during a call or a sleep must be a wait.Mutex. These goroutines wait so:\n\n" +
					strings.Join(stacks, "\n\n") + "\n\nAll goroutines:\n\n" + dump.String()
				return
			}
		}
	}()
	return report
}

// holders returns the goroutines that keep the clock from moving, or none if any goroutine of the bubble is at work.
func holders(dump string) (ids, stacks []string) {
	for stack := range strings.SplitSeq(dump, "\n\n") {
		switch header := inBubble.FindStringSubmatch(stack); {
		case header == nil || strings.Contains(header[1], "(durable)"):
		case holdsClock.MatchString(header[1]):
			ids, stacks = append(ids, strings.Fields(stack)[1]), append(stacks, stack)
		default:
			return nil, nil
		}
	}
	return ids, stacks
}
