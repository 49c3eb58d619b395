package main

import (
	"errors"
	"slices"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/lab/recorded"
)

// A script is a log as it is played to its busiest group.
type script struct {
	group   entry.Group
	steps   []step
	settled entry.Position // the end of a batch, up to which all the group's entries have settlements
}

// A step is one batch.
type step struct {
	*entry.PackedBatch
	entries int // the group's, up to its end
	wants   []protocol.Want
}

func newScript(path string) (*script, error) {
	batches, err := recorded.Load(path)
	if err != nil {
		return nil, err
	}
	s, counts := new(script), make([]int, groups)
	for _, c := range batches {
		b, err := c.Parse()
		if err != nil {
			return nil, err
		}
		s.steps = append(s.steps, step{PackedBatch: b})
		for _, e := range b.Entries {
			for g := range e.Groups() {
				counts[g%groups]++
			}
		}
	}
	if s.group = entry.Group(slices.Index(counts, slices.Max(counts))); counts[s.group] == 0 {
		return nil, errors.New("the log has no entries")
	}
	var e entry.Entry
	entries, unsettled := 0, map[entry.Position]bool{}
	for i := range s.steps {
		at := &s.steps[i]
		for k := range at.Entries {
			if err := at.EntryInto(k, &e); err != nil {
				return nil, err
			}
			if !e.Involves(s.group) {
				continue
			}
			entries++
			unsettled[e.Position] = true
			for _, c := range e.Claims {
				if *asking > 0 && entries%*asking == 0 && c.Write && c.Group == s.group {
					at.wants = append(at.wants, protocol.Want{Key: c.Key})
				}
			}
		}
		for _, note := range at.Settled {
			delete(unsettled, note.Position())
		}
		at.entries = entries
	}
	first := entry.Forever
	for p := range unsettled {
		first = min(first, p)
	}
	for _, at := range s.steps {
		if at.Header.Last < first {
			s.settled = at.Header.Last
		}
	}
	return s, nil
}

// entriesThrough returns about how many of the group's entries lie up to a position.
func (s *script) entriesThrough(p entry.Position) int {
	i, _ := slices.BinarySearchFunc(s.steps, p, func(at step, p entry.Position) int { return int(at.Header.Last) - int(p) })
	return s.steps[min(i, len(s.steps)-1)].entries
}
