package submit

import "time"

// Whoever comes to a lane waits for the batch in progress, and then for its own. So the
// backlog's share of a batch shrinks while one takes longer than this, and otherwise grows.
const slowBatch = 20 * time.Millisecond

// A laneQueue holds the requests for a lane. Any goroutine may add; only the lane's own takes.
type laneQueue struct {
	prompt, late chan *laneRequest
	lateShare    int
}

func newLaneQueue() *laneQueue {
	return &laneQueue{make(chan *laneRequest, maxLaneQueued), make(chan *laneRequest, maxLaneQueued), leastLaneBatch}
}

// add reports whether there was room.
func (q *laneQueue) add(r *laneRequest) bool {
	queue := q.prompt
	if r.Late {
		queue = q.late
	}
	select {
	case queue <- r:
		return true
	default:
		return false
	}
}

// fill adds waiting requests to a batch, up to the limit. While both kinds wait, each gets some of the room.
func (q *laneQueue) fill(batch []*laneRequest, limit int) []*laneRequest {
	room := max(limit-len(batch), 0)
	late := min(len(q.late), q.lateShare, max(room-len(q.prompt), (room+1)/2))
	for range min(len(q.prompt), room-late) {
		batch = append(batch, <-q.prompt)
	}
	for range late {
		batch = append(batch, <-q.late)
	}
	return batch
}

// served takes note of how long a batch took.
func (q *laneQueue) served(took time.Duration) {
	if len(q.late) == 0 || took > slowBatch && len(q.prompt) > 0 {
		q.lateShare = max(q.lateShare*3/4, leastLaneBatch)
	} else {
		q.lateShare = min(q.lateShare*5/4, maxLaneBatch)
	}
}
