package submit

import (
	"testing"

	"weft.dev/weft/internal/model/protocol"
)

func TestABacklogNeitherFillsALanesBatchNorStarves(t *testing.T) {
	q := newLaneQueue()
	add := func(n int, late bool) {
		for range n {
			q.add(&laneRequest{PlaceRequest: &protocol.PlaceRequest{Late: late}})
		}
	}
	take := func(limit int) (prompt, late int) {
		for _, r := range q.fill(nil, limit) {
			if r.Late {
				late++
			} else {
				prompt++
			}
		}
		return prompt, late
	}
	add(10_000, true)
	for range 100 {
		q.served(10 * slowBatch) // with nobody on time, there is no hurry
	}
	add(5, false)
	if prompt, late := take(500); prompt != 5 || late != 495 {
		t.Errorf("behind a backlog: %d on time and %d late", prompt, late)
	}
	add(10_000, false)
	if prompt, late := take(500); prompt != 250 || late != 250 {
		t.Errorf("with too many of both: %d on time and %d late", prompt, late)
	}
	for range 100 {
		q.served(2 * slowBatch)
	}
	if prompt, late := take(500); late == 0 || late > leastLaneBatch || prompt+late != 500 {
		t.Errorf("after slow batches: %d on time and %d late", prompt, late)
	}
}
