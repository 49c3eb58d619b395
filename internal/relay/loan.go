package relay

import (
	"sync/atomic"
	"time"

	"weft.dev/weft/internal/platform/snapshot"
)

const (
	// loanAfterUse is for the receiver to open its copy, and for one page on a slow link.
	loanAfterUse = 10 * time.Second
	longestLoan  = time.Hour
)

// A loan holds up pruning. Whoever copies the archive needs all batches since, even if the copy takes longer than the retention.
// It begins with a snapshot, and lasts while there is one, or while somebody goes on to read old batches.
type loan struct {
	isRead atomic.Bool // old batches have been handed out since the last look

	began, usedAt time.Time // only pruning uses them
}

// holds takes one look. A loan that has lasted too long ends, and the next begins only once nothing is due.
func (l *loan) holds(now time.Time, isOffered, isDue bool) bool {
	isOpen := now.Sub(l.usedAt) < loanAfterUse
	if isRead := l.isRead.Swap(false); isOffered || isOpen && isRead {
		l.usedAt, isOpen = now, true
	}
	if !isOpen || !isDue || l.began.IsZero() {
		l.began = now
	}
	return isOpen && now.Sub(l.began) < longestLoan
}

// isLending reports whether pruning should wait for another relay's copy. It never does on a disk that is within its reserve.
func (r *Relay) isLending() bool {
	holds := r.loan.holds(time.Now(), snapshot.Offered(r.env), r.archive.Due(r.recent.seal().live().block))
	disk := r.env.Disk()
	return holds && disk.Free >= disk.Reserve(0)
}
