package node

import (
	"sync"

	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/memo"
	"weft.dev/weft/internal/platform/roster"
)

// A bootMemo is what a host, relay or history node keeps in its machine's memory. Sequencers whose own machines
// have restarted check their disks and their clocks by it.
type bootMemo struct {
	memo *memo.Memo

	mu   sync.Mutex
	kept recalled
}

type recalled struct {
	Proof     protocol.Proof // the first that covered the node's newest transaction
	Reckoning int64          // see logTimeEstimate.offset
	TimeOf    uint64         // the log whose time that is
}

func (e *Env) openBootMemo() *bootMemo {
	r := new(bootMemo)
	if roster.TrustsSenders(e.Self.Role) { // nodes that clients reach have no say
		return r
	}
	if r.memo = e.OpenProofMemo(); !r.memo.LoadOwn(&r.kept) {
		r.kept = recalled{}
	}
	r.change(func(*recalled) {}) // a memo that is empty would never be swept
	e.Network.OnNewPosition(func(p protocol.Proof) {
		r.change(func(kept *recalled) {
			// An old disk sets nothing back. A log that has opened does, or the proof of a stray branch would outlast a wipe.
			if p.Log != kept.Proof.Log || p.Seq > kept.Proof.Seq || e.logTime.hasHeardLeader() {
				kept.Proof = p
			}
		})
	})
	return r
}

func (r *bootMemo) change(edit func(*recalled)) {
	if r.memo == nil {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	edit(&r.kept)
	_ = r.memo.Save(r.kept) // an earlier one is still true
}

func (r *bootMemo) noteTime(log uint64, from *logTimeEstimate) {
	if offset := from.offset.Load(); offset != 0 {
		r.change(func(kept *recalled) { kept.Reckoning, kept.TimeOf = offset, log })
	}
}

func (r *bootMemo) addTo(t *protocol.Testimony) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if t.Recalled = r.kept.Proof; t.ReckonedMs == 0 && r.kept.TimeOf == t.Proof.Log {
		t.RecalledMs = timeBy(r.kept.Reckoning).Milliseconds()
	}
}
