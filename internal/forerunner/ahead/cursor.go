package ahead

import (
	"time"

	"weft.dev/weft/internal/platform/step"
)

// mostLag is for how long a forerunner may be reading what a relay had already. Finishers have given up on it by then.
const mostLag = 500 * time.Millisecond

// A Cursor says which batches a forerunner reads next. It leaves out the rest of a backlog that it has not got through within mostLag.
type Cursor struct {
	// After is the Seq of the last batch that has been read, or left out.
	After uint64

	// A relay has had the batch owed since owedSince. owed is at most After unless the forerunner is behind.
	owed      uint64
	owedSince time.Duration
}

// CursorAt returns a cursor that begins with the newest batch of a log.
func CursorAt(end uint64) *Cursor { return &Cursor{After: max(end, 1) - 1, owedSince: step.Never} }

// Advance takes the number of batches in a relay's reply, and the newest that the relay had.
func (c *Cursor) Advance(now time.Duration, batches int, end uint64) {
	switch c.After += uint64(batches); {
	case c.After >= c.owed:
		c.owed, c.owedSince = end, now
	case now-c.owedSince > mostLag && end > c.After:
		c.After, c.owed = end-1, 0
	}
}
