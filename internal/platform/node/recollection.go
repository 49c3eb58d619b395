package node

import (
	"sync"

	"weft.dev/weft/internal/model/protocol"
)

// A recollection is what a host, relay or history node keeps in its machine's memory. Sequencers whose own machines
// have restarted check their disks and their clocks by it.
type recollection struct {
	memo *Memo

	mu   sync.Mutex
	kept recalled
}

type recalled struct {
	Proof     protocol.Proof // the first that covered the node's newest transaction
	Reckoning int64          // see reckoning.offset
	TimeOf    uint64         // the log whose time that is
}

func (e *Env) openRecollection() *recollection {
	r := new(recollection)
	if e.trustsSenders() { // nodes that clients reach have no say
		return r
	}
	if r.memo = e.OpenProofMemo(); !r.memo.LoadOwn(&r.kept) {
		r.kept = recalled{}
	}
	r.change(func(*recalled) {}) // a memo that is empty would never be swept
	e.Network.OnNewPosition(func(p protocol.Proof) {
		r.change(func(kept *recalled) {
			// An old disk sets nothing back. A log that has opened does, or the proof of a stray branch would outlast a wipe.
			if p.Log != kept.Proof.Log || p.Seq > kept.Proof.Seq || e.reckoning.hasHeardLeader() {
				kept.Proof = p
			}
		})
	})
	return r
}

func (r *recollection) change(edit func(*recalled)) {
	if r.memo == nil {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	edit(&r.kept)
	_ = r.memo.Save(r.kept) // an earlier one is still true
}

func (r *recollection) noteTime(log uint64, from *reckoning) {
	if offset := from.offset.Load(); offset != 0 {
		r.change(func(kept *recalled) { kept.Reckoning, kept.TimeOf = offset, log })
	}
}

func (r *recollection) addTo(t *protocol.Testimony) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if t.Recalled = r.kept.Proof; t.ReckonedMs == 0 && r.kept.TimeOf == t.Proof.Log {
		t.RecalledMs = timeBy(r.kept.Reckoning).Milliseconds()
	}
}
