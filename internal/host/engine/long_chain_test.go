package engine

import (
	"testing"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/lab/known"
)

// The relay has spared a whole chain, of which group 0 needs only the end.
func TestALongOldChainIsNotRecomputedIfHistoryHasItsEnd(t *testing.T) {
	if clocktest.Run(t, TestALongOldChainIsNotRecomputedIfHistoryHasItsEnd) {
		return
	}
	const links = 50
	for name, sealed := range map[string]bool{"history has it": true, "history has lost it": false} {
		t.Run(name, func(t *testing.T) {
			log := []*entry.Entry{link(1, 0, 1)}
			for p := entry.Position(2); p < links; p++ {
				log = append(log, link(p, p-1, 1))
			}
			s := &stage{prunedThrough: 1}
			s.sealed.Store(sealed)
			s.start(t, append(log, link(links, links-1, 0))...)
			s.expectRight(links, false)
			_, asked := s.askedFor.Load(entry.Position(1)) // a group that was slow once is not asked again
			if _, followed := s.fetched.Load(entry.Position(1)); followed == sealed || asked && sealed {
				t.Errorf("the host has asked for %d links", s.asked.Load())
			}
		})
	}
}

// However old an entry is, only a block that the relay has pruned has been compared with history's.
func TestHistoryIsNotAskedForAnEntryWhoseBlockIsNotPruned(t *testing.T) {
	if clocktest.Run(t, TestHistoryIsNotAskedForAnEntryWhoseBlockIsNotPruned) {
		return
	}
	for name, pruned := range map[string]uint64{"nothing is pruned": 0, "the block before is": 4} {
		t.Run(name, func(t *testing.T) {
			log := []*entry.Entry{link(1, 0, 1), link(2, 1, 1), link(3, 2, 0)}
			for _, e := range log {
				e.Block = 5
			}
			s := &stage{prunedThrough: pruned}
			s.sealed.Store(true)
			s.start(t, log...)
			s.expectRight(3, false)
			if _, followed := s.fetched.Load(entry.Position(1)); !followed {
				t.Error("the host has taken history's word")
			}
		})
	}
}

func TestALongChainIsFetchedInPagesWhileHistoryIsAway(t *testing.T) {
	known.Bug(t, 228).FailsWith("link by link")
	if clocktest.Run(t, TestALongChainIsFetchedInPagesWhileHistoryIsAway) {
		return
	}
	const links = 50
	log := []*entry.Entry{link(1, 0, 1)}
	for p := entry.Position(2); p < links; p++ {
		log = append(log, link(p, p-1, 1))
	}
	s := new(stage).start(t, append(log, link(links, links-1, 0))...)
	if s.expectRight(links, false); s.asked.Load() > links/2 {
		t.Errorf("the host has followed the chain link by link, with %d questions", s.asked.Load())
	}
}
