package sequencer

import (
	"testing"

	"weft.dev/weft/internal/model/protocol"
)

func TestALogKeepsItsFirstName(t *testing.T) {
	a := &applier{roster: protocol.Roster{Log: 1}}
	second, _ := (&protocol.Roster{Log: 3}).MarshalMsg(nil)
	if err := a.applyRoster(second); err != nil || a.roster.Log != 1 {
		t.Fatalf("after a second name the log is %d: %v", a.roster.Log, err)
	}
}
