package disclosure

import (
	"testing"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

func TestARecordSaysWhatItCannotTell(t *testing.T) {
	r := New(nil)
	wantUnknown := func(p entry.Position, want bool, why string) {
		t.Helper()
		if age := r.age(p); (age == unknown) != want {
			t.Errorf("%s, the age of %d is %v", why, p, age)
		}
	}
	wantUnknown(20, true, "before the log's end is known")
	r.NoteEnd(&protocol.Head{Position: 10, Roster: 1})
	r.NoteEnd(&protocol.Head{Position: 30, Roster: 1})
	wantUnknown(10, true, "after a start")
	wantUnknown(11, false, "after a start")

	r.Note(20 + slots)
	r.Note(20)
	wantUnknown(20, true, "once a later position has its slot")
	if age := r.age(20 + slots); age == 0 || age == unknown || r.age(20+2*slots) != 0 {
		t.Errorf("what was given has the age %v, and what was not has %v", age, r.age(20+2*slots))
	}

	r.NoteEnd(&protocol.Head{Position: 40, Roster: 2})
	wantUnknown(40, true, "after a change of the list of nodes")
	wantUnknown(41, false, "after a change of the list of nodes")
}
