package node

import (
	"testing"
	"time"

	"weft.dev/weft/internal/model/protocol"
)

func TestAReckoningForgetsATimeThatWasAhead(t *testing.T) {
	const right, hour = 1_800_000_000, 3600
	var r logTimeEstimate
	r.hear(&protocol.Head{Seq: 1, Time: right + hour})
	r.hear(&protocol.Head{Seq: 2, Time: right + hour})
	r.hear(&protocol.Head{Seq: 3, Time: right}) // as if the first had stood still for that hour
	if ahead := r.now() - right*time.Second; ahead.Abs() > time.Hour/2 {
		t.Errorf("it is %v ahead", ahead)
	}
}

func TestAReckoningRunsOnWhileTheLogStandsStill(t *testing.T) {
	const stalledAt = 1_800_000_000
	var r logTimeEstimate
	head := &protocol.Head{Seq: 5, Time: stalledAt}
	if r.hear(head); r.now() != 0 {
		t.Error("it takes the time from one head, which may be of any age")
	}
	head.Seq++
	r.hear(head)
	r.offset.Add(int64(time.Hour)) // as if that had passed
	r.hear(head)
	if passed := r.now() - stalledAt*time.Second; passed < time.Hour {
		t.Errorf("an hour has passed, and it reckons %v", passed)
	}
}

func TestAReckoningIsNotSetBackByABatchThatWasSlowToSave(t *testing.T) {
	const stalledAt = 1_800_000_000
	var r logTimeEstimate
	for _, seq := range []uint64{1, 2, 3, 3} {
		r.hear(&protocol.Head{Seq: seq, Time: stalledAt})
	}
	r.offset.Add(int64(time.Hour)) // as if that had passed
	r.hear(&protocol.Head{Seq: 4, Time: stalledAt})
	if passed := r.now() - stalledAt*time.Second; passed < time.Hour {
		t.Errorf("an hour has passed, and it reckons %v", passed)
	}
}
