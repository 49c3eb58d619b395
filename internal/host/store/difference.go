package store

import (
	"slices"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/limits"
	"weft.dev/weft/internal/model/protocol"
)

// FirstDifference returns 0 if the store has just these results after one position, up to a stored one.
func (s *Store) FirstDifference(results []protocol.Result, after, last entry.Position) (entry.Position, error) {
	for after < last {
		stored, through, err := s.Results(after, last, limits.PageBytes)
		if err != nil {
			return 0, err
		}
		for _, own := range stored {
			if len(results) == 0 {
				return own.Record.Position, nil
			} else if !sameResult(own, results[0]) {
				return min(own.Record.Position, results[0].Record.Position), nil
			}
			results = results[1:]
		}
		after = through
	}
	if len(results) > 0 && results[0].Record.Position <= last {
		return results[0].Record.Position, nil
	}
	return 0, nil
}

// sameResult compares what a tally sums up.
func sameResult(a, b protocol.Result) bool {
	sameWrite := func(a, b entry.Change) bool { return a.Key == b.Key && a.After == b.After }
	return a.Record.Position == b.Record.Position && a.Outcome.Digest == b.Outcome.Digest &&
		slices.EqualFunc(Effects(&a), Effects(&b), sameWrite)
}
