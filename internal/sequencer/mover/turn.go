package mover

import (
	"time"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

const (
	// A move must have stood still for so long before the leader, or a follower, takes it over from another.
	leaderWaits   = time.Second
	followerWaits = 3 * time.Second
	// standbyInterval is how often one that waits looks at the move.
	standbyInterval = 250 * time.Millisecond
)

// A turn says whether this sequencer should read a move's next page.
//
// The leader begins. But it may be cut off from the hosts, and can't tell that from an outage. So any sequencer tries a move that stands still.
// Each page names the one before it, so only one of several counts, but all take room in the log. So whoever finds
// that another's page has got in ahead of its own stands by. A wrong decision costs a page or some seconds, and nothing else.
type turn struct {
	isMine bool
	failed bool // its last page did
	at     cursor
	since  time.Time // the move has been at that cursor, or this follower last failed
}

type cursor struct {
	last    entry.Position
	phase   protocol.MovePhase
	scanned int
	next    entry.Key
}

// hasCome takes note of where the move is.
func (t *turn) hasCome(move *protocol.MoveState, leads bool, now time.Time) bool {
	if at := (cursor{move.Last, move.Phase, move.Scanned, move.Next}); at != t.at {
		t.at, t.since, t.isMine = at, now, t.isMine && !t.failed
	}
	stood := now.Sub(t.since)
	return t.isMine || leads && stood >= leaderWaits || stood >= followerWaits
}

// tried takes note of how a page has fared. After a failure only the leader tries again at once.
func (t *turn) tried(ok, leads bool, now time.Time) {
	if t.failed, t.isMine = !ok, ok || leads; !t.isMine {
		t.since = now
	}
}
