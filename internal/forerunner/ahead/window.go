package ahead

import (
	"iter"
	"time"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/platform/step"
)

// A window holds the newest entries, without gaps. Only the loop uses it.
type window struct {
	start     entry.Position // it has never had this position, or an earlier one
	forgotten entry.Position // nodes begins after this
	nodes     step.FIFO[*node]
	batches   step.FIFO[arrival] // that have those nodes
	bytes     int                // the sum of theirs
	// Until coldUntil, it is likely to get more entries whose writers it has never had. See protocol.RunsReply.
	coldUntil time.Duration
}

type arrival struct {
	at      time.Duration
	entries int
}

func (w *window) last() entry.Position { return w.forgotten + entry.Position(w.nodes.Len()) }

// noteStranded takes the arrival of an entry that lacks a writer. Once the window has forgotten any, the start is no longer the cause.
func (w *window) noteStranded(now time.Duration) {
	const coldFor = 100 * time.Millisecond
	if w.forgotten == w.start {
		w.coldUntil = now + coldFor
	}
}

// get returns the entry at a position, or nil.
func (w *window) get(p entry.Position) *node {
	if p <= w.forgotten || p > w.last() {
		return nil
	}
	return w.nodes.All()[p-w.forgotten-1]
}

func (w *window) add(nodes []node, now time.Duration) {
	if len(nodes) == 0 {
		return
	}
	if nodes[0].position != w.last()+1 {
		panic("ahead: a batch that follows the last has other positions")
	}
	w.batches.Push(arrival{now, len(nodes)})
	for i := range nodes {
		w.nodes.Push(&nodes[i])
		w.bytes += nodes[i].bytes
	}
}

func (w *window) resize(n *node, bytes int) {
	if n.position > w.forgotten {
		w.bytes += bytes - n.bytes
	}
	n.bytes = bytes
}

// forget drops the batches that came before a time, and then the oldest until the rest are within so many bytes. It yields their entries.
func (w *window) forget(before time.Duration, mostBytes int) iter.Seq[*node] {
	return func(yield func(*node) bool) {
		for w.batches.Len() > 0 && (w.batches.Peek().at < before || w.bytes > mostBytes) {
			for range w.batches.Pop().entries {
				n := w.nodes.Pop()
				w.forgotten, w.bytes = n.position, w.bytes-n.bytes
				yield(n)
			}
		}
	}
}

// dueAt returns when all its entries will have been kept for so long. On a busy log, other steps forget them sooner.
func (w *window) dueAt(keepFor time.Duration) time.Duration {
	if all := w.batches.All(); len(all) > 0 {
		return all[len(all)-1].at + keepFor + time.Millisecond
	}
	return step.Never
}
