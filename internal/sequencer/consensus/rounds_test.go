package consensus

import (
	"testing"

	"weft.dev/weft/internal/model/protocol"
)

func TestASurveyAddsUpOnlyAnswersOfLivesThatOverlap(t *testing.T) {
	w := newWorld(t, 1, 3)
	leader, others := w.roles()
	m, other := others[0], others[1]
	w.start(m)
	hear := func(peers ...*machine) {
		for _, peer := range peers {
			peer.Step(Message{From: m.id, Survey: &protocol.Survey{Life: m.recovery.life, Round: m.recovery.round}})
			m.Step(peer.out.Messages[len(peer.out.Messages)-1])
		}
	}
	if hear(leader, other); m.recovery.surveyed {
		t.Fatal("one round was enough")
	}
	hear(other)
	w.start(leader) // it may have committed a record since the other's answer, and lost it
	if hear(leader); m.recovery.surveyed {
		t.Fatal("a round counted in which a voter had another life than in the one before")
	}
	if hear(leader, other); !m.recovery.surveyed {
		t.Fatal("the third round was not enough")
	}
}

func TestNothingWaitsForAWriteThatCanWait(t *testing.T) {
	w := newWorld(t, 1, 3)
	w.holdsWrites = true
	leader, others := w.roles()
	w.isolate(leader)
	w.progress(others...)
	if w.counts["held writes"] == 0 {
		t.Error("no write could wait")
	}
}
