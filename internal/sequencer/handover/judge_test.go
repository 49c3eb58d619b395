package handover

import (
	"testing"
	"time"
)

func TestOneLuckyFollowerDoesNotMakeALeaderSlow(t *testing.T) {
	const dead = -1
	for _, c := range []struct {
		ownMs       int
		followersMs []int
		want        bool
	}{
		{75, []int{51, 68, 12, 56, 58}, false}, // as six sequencers on the same three cores once said
		{75, []int{5, 68, 12, 5, dead}, true},
		{400, []int{5, 60}, true},
		{400, []int{5, dead}, true},
		{400, []int{dead, dead}, false},
	} {
		waiting := func(ms int) condition {
			return condition{waited: time.Duration(ms) * time.Millisecond, known: ms != dead}
		}
		var followers []condition
		for _, ms := range c.followersMs {
			followers = append(followers, waiting(ms))
		}
		if isSlowerThanMost(waiting(c.ownMs), followers) != c.want {
			t.Errorf("wrong for %+v", c)
		}
	}
}
