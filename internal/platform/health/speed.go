package health

import (
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/platform/detector"
)

// judgeSpeeds names the nodes whose own machines hold their work up. It goes on naming a leader or a lane that has been replaced for that.
func (s *survey) judgeSpeeds(r *Report) {
	for _, member := range s.members {
		reply := s.replies[member.Name]
		if reply == nil || member.Role == cluster.Host { // a host tells of single waits, and is judged by its lag
			continue
		}
		if detector.IsSlow(time.Duration(reply.WaitedMs) * time.Millisecond) {
			r.add(false, "%s is slow: its work waits %d ms at a time for its disk or for CPU time", member.Name, reply.WaitedMs)
		}
	}
}
