package health

import (
	"fmt"
	"time"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

// A Backup is the newest that had a snapshot of every group, and could bring the network back.
type Backup struct {
	AgeS     int64          `json:"ageS"`
	Position entry.Position `json:"position"`
}

func (b *Backup) String() string {
	if b == nil {
		return "No history node knows of a whole backup."
	}
	return fmt.Sprintf("The newest whole backup is %v old, and has position %d.", time.Duration(b.AgeS)*time.Second, b.Position)
}

func (s *survey) judgeBackup(r *Report) {
	var newest protocol.BackupNote
	for _, reply := range s.replies {
		if reply != nil && reply.Backup != nil {
			newest = newest.With(*reply.Backup)
		}
	}
	if newest.Time == 0 {
		return
	}
	now := time.Now().Unix()
	r.Backup = &Backup{max(now-newest.Time, 0), newest.Position}
	if now > newest.Due {
		r.Problems = append(r.Problems, Problem{false, `The backup is overdue: see whether "weft backup" runs, and what it logs`})
	}
}
