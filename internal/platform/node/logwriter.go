package node

import (
	"bytes"
	"fmt"
	"io"
	"sync/atomic"
	"time"
)

const (
	// logPatience is the longest that a node waits for its log.
	logPatience = 100 * time.Millisecond
	// keptLogLines may wait for a log that hangs. Further ones are counted, and dropped.
	keptLogLines = 4096
)

// A logWriter keeps a log that hangs, as one on a hung disk does, from stopping whoever writes to it.
// While the log works, Write returns only once the line is written, so a crash loses none.
type logWriter struct {
	lines   chan logLine
	hangs   atomic.Bool // a line has outlasted logPatience, and the log has not caught up since
	dropped atomic.Int64
}

type logLine struct {
	text    []byte
	written chan struct{}
}

func newLogWriter(log io.Writer) *logWriter {
	w := &logWriter{lines: make(chan logLine, keptLogLines)}
	go w.copyTo(log)
	return w
}

func (w *logWriter) Write(text []byte) (int, error) {
	line := logLine{bytes.Clone(text), make(chan struct{})}
	select {
	case w.lines <- line:
	default:
		w.dropped.Add(1)
		return len(text), nil
	}
	if !w.hangs.Load() {
		select {
		case <-line.written:
		case <-time.After(logPatience):
			w.hangs.Store(true)
		}
	}
	return len(text), nil
}

// copyTo ignores the log's errors, since there is nowhere to report them.
func (w *logWriter) copyTo(log io.Writer) {
	for line := range w.lines {
		_, _ = log.Write(line.text)
		if len(w.lines) == 0 {
			w.hangs.Store(false)
			if dropped := w.dropped.Swap(0); dropped > 0 {
				fmt.Fprintf(log, "%d lines were dropped while this log could not be written\n", dropped)
			}
		}
		close(line.written)
	}
}
