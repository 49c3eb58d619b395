package node

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

// A gatedLog takes writes only while its gate is closed.
type gatedLog struct {
	gate chan struct{}
	strings.Builder
}

func (l *gatedLog) Write(text []byte) (int, error) {
	<-l.gate
	return l.Builder.Write(text)
}

func TestALogThatHangsHoldsUpOneLineBriefly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log := &gatedLog{gate: make(chan struct{})}
		w := newLogWriter(log)
		defer close(w.lines)
		const excess = 7
		var want strings.Builder
		began := time.Now()
		for i := range 1 + keptLogLines + excess { // the first is being written
			if fmt.Fprintln(w, i); i <= keptLogLines {
				fmt.Fprintln(&want, i)
			}
		}
		if waited := time.Since(began); waited != logPatience {
			t.Errorf("the lines waited %v in all", waited)
		}

		close(log.gate)
		synctest.Wait()
		fmt.Fprintln(w, "at once")
		fmt.Fprintf(&want, "%d lines were dropped while this log could not be written\nat once\n", excess)
		if got := log.String(); got != want.String() {
			t.Errorf("the log has %d bytes, and ends with %q", len(got), got[max(0, len(got)-100):])
		}
	})
}
