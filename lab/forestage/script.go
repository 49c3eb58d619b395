package main

import (
	"errors"
	"fmt"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

// The settlements of the entries that are asked for come settledAfter positions late, or else the forerunner would have no need to run them.
const settledAfter = 4 * mostUnanswered

// A script is a log as it is played.
type script struct {
	batches []entry.CompressedBatch
	lasts   []entry.Position // each batch's Last
	setup   int              // the batches before the first entry that is asked for
	settled map[entry.Position]entry.Settlement
}

// before returns the position before the first that is asked for.
func (s *script) before() entry.Position { return s.lasts[s.setup-1] }

func (s *script) end() entry.Position { return s.lasts[len(s.lasts)-1] }

// newScript asks for about so many entries at the end of a log.
func newScript(batches []entry.CompressedBatch, entries int) (*script, error) {
	s := &script{batches: batches, settled: map[entry.Position]entry.Settlement{}}
	for _, c := range batches {
		b, err := c.Parse()
		if err != nil {
			return nil, err
		}
		s.lasts = append(s.lasts, b.Header.Last)
	}
	if len(batches) < 2 || s.end() == s.lasts[0] {
		return nil, errors.New("the log has no entries")
	}
	for s.setup = 1; s.end()-s.before() > entry.Position(entries); s.setup++ {
	}
	var held []entry.Settlement
	for i := s.setup; i < len(batches); i++ {
		b, err := batches[i].Unpack()
		if err != nil {
			return nil, err
		}
		var due []entry.Settlement
		for _, note := range b.Settled {
			if s.settled[note.Position] = note; note.Position <= s.before() {
				due = append(due, note)
			} else {
				held = append(held, note)
			}
		}
		for ; len(held) > 0 && held[0].Position+settledAfter <= b.Last; held = held[1:] {
			due = append(due, held[0])
		}
		b.Settled = due
		batches[i] = b.Pack().Compress()
	}
	return s, nil
}

// check holds each run to its own checksum and to its settlement. It returns how many settlements had a digest.
func (s *script) check(runs []protocol.Forerun) (digests int, _ error) {
	var summer entry.Summer
	for _, c := range s.batches[s.setup:] {
		b, err := c.Unpack()
		if err != nil {
			return 0, err
		}
		for _, e := range b.Entries {
			run, note := &runs[e.Position-s.before()-1], s.settled[e.Position]
			if run.State != protocol.RunDone {
				return 0, fmt.Errorf("the run of entry %d has state %d", e.Position, run.State)
			}
			work, err := run.Inputs.Unpack(e)
			if err != nil {
				return 0, err
			}
			o, err := run.Outcome.Unpack(work)
			switch {
			case err != nil:
				return 0, err
			case summer.Sum(work, o) != run.Sum:
				return 0, fmt.Errorf("the run of entry %d differs from its checksum", e.Position)
			case !o.Checksums().Match(&note) || note.Digest != 0 && note.Digest != o.Digest:
				return 0, fmt.Errorf("the run of entry %d differs from its settlement", e.Position)
			case note.Digest != 0:
				digests++
			}
		}
	}
	return digests, nil
}
