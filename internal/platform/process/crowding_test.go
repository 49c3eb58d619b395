package process

import (
	"testing"
	"time"
)

func TestANodeGivesUpCoresOnlyWhileOthersCrowdItsMachine(t *testing.T) {
	const least, most = 6, 32
	var c Crowding
	before, cores := machineTime{all: 1000, stolen: 100, idle: 100, own: 100}, most
	for _, second := range []struct {
		what                string
		own, others, stolen float64
		cores               int
	}{
		{"an idle machine", 3, 3, 0, most},
		{"a machine that it fills itself", 30, 2, 0, most},
		{"stolen time", 3, 1, 24, most},
		{"a quiet node in a crowd", 0.25, 28, 0, most},
		{"a busy node in a crowd", 4.5, 22, 0, 7},
		{"a little less of both", 3, 17, 0, 7},
		{"a node that fills its cores", 7, 20, 0, 11},
		{"a node that fills them again", 11, 20, 0, 17},
		{"a crowd on what is not stolen", 1, 12, 16, least},
		{"the end of the crowd", 1, 15, 0, most},
		{"nearly a crowd", 1, 17, 0, most},
	} {
		idle := most - second.own - second.others - second.stolen
		now := machineTime{all: before.all + most, stolen: before.stolen + second.stolen, idle: before.idle + idle, own: before.own + second.own}
		c.observe(before, now, time.Second)
		if before, cores = now, c.coresFor(least, cores, most); cores != second.cores {
			t.Errorf("%s: %d cores, want %d", second.what, cores, second.cores)
		}
	}
	if c.observe(before, machineTime{}, time.Second); c.IsCrowded {
		t.Error("a machine that does not tell is crowded")
	}
	if cores := (Crowding{true, 1}).coresFor(least, 2, 2); cores != 2 {
		t.Errorf("a node that may use 2 cores got %d", cores)
	}
}
