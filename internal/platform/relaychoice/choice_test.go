package relaychoice

import (
	"slices"
	"testing"
	"time"
)

const ms = time.Millisecond

// A crowd is 300 followers of each of three relays. Two sequencers follow, and the last leads.
type crowd struct {
	now     time.Duration
	cost    func(name string, followers int) time.Duration
	choices []Choice
	lists   [][]Relay
	on      map[string]int
	moves   int
	trials  int
}

func newCrowd() *crowd {
	c, names := &crowd{on: map[string]int{}}, []string{"a", "b", "c"}
	for i := range 900 {
		c.choices = append(c.choices, Choice{Tolerance: 1 + float64(i*37%100)/100})
		c.lists = append(c.lists, []Relay{
			{names[i%3], Home}, {names[(i+1)%3], Peer}, {names[(i+2)%3], Peer}, {"s0", Follower}, {"s1", Follower}, {"leader", Leader},
		})
		c.on[names[i%3]]++
	}
	return c
}

// run has each follower look once a second. A relay's cost goes by its followers of up to 100 ms ago.
func (c *crowd) run(seconds int) {
	costs := map[string]time.Duration{}
	for range seconds {
		for i, relays := range c.lists {
			if i%90 == 0 {
				for _, r := range relays {
					costs[r.Name] = c.cost(r.Name, c.on[r.Name])
				}
			}
			c.now += time.Second / 900
			for choice := &c.choices[i]; ; c.trials++ {
				own := relays[choice.Current(relays)]
				k := choice.Challenger(c.now, relays, costs[own.Name])
				if k < 0 {
					break
				}
				if other := relays[k]; choice.Tried(c.now, own, other, Sample{Cost: costs[own.Name]}, Sample{Cost: costs[other.Name]}) {
					c.on[own.Name], c.on[other.Name], c.moves = c.on[own.Name]-1, c.on[other.Name]+1, c.moves+1
				}
			}
		}
	}
}

func slow(cost time.Duration, names ...string) func(string, int) time.Duration {
	return func(name string, _ int) time.Duration {
		if slices.Contains(names, name) {
			return cost
		}
		return 2 * ms
	}
}

func TestFollowersLeaveSlowRelaysOnceAndReturn(t *testing.T) {
	c := newCrowd()
	c.cost = slow(0)
	if c.run(10); c.trials > 0 {
		t.Errorf("%d trials among good relays", c.trials)
	}
	c.cost = slow(30*ms, "a", "b")
	if c.run(1); c.on["c"] != 900 {
		t.Errorf("after a second, the followers are at %v", c.on)
	}
	if c.run(120); c.moves != 600 {
		t.Errorf("600 followers have moved %d times", c.moves)
	}
	c.cost = slow(0)
	if c.run(33); c.on["a"] != 300 || c.on["b"] != 300 {
		t.Errorf("after the longest hold, the followers are at %v", c.on)
	}
}

func TestSequencersGetOnlyThoseWhomNoRelayCanCarry(t *testing.T) {
	c := newCrowd()
	c.cost = func(name string, followers int) time.Duration {
		if name == "a" || name == "b" {
			return time.Second
		}
		return 2*ms + time.Duration(max(followers-500, 0))*ms
	}
	c.run(60)
	c.moves = 0
	for range 60 {
		if c.run(1); c.on["c"] < 450 || c.on["c"] > 650 || c.on["leader"] > 0 {
			t.Fatalf("a relay can carry 500, and the followers are at %v", c.on)
		}
	}
	if c.moves > 900 {
		t.Errorf("%d moves in a steady minute", c.moves)
	}
}

func TestAFollowerThatIsSlowItselfStaysAndSeldomTries(t *testing.T) {
	c := newCrowd()
	c.cost = func(string, int) time.Duration { return 100 * ms }
	c.run(60)
	c.trials = 0
	if c.run(64); c.moves > 0 || c.trials > 900*4*4 { // each of four others, once in each longest hold
		t.Errorf("%d moves, and %d trials", c.moves, c.trials)
	}
}

func TestARelayThatWasDownGetsItsFollowersBackSoon(t *testing.T) {
	relays, c := []Relay{{"a", Home}, {"b", Peer}}, Choice{Tolerance: 2}
	down, good := Sample{longestProbe, true}, Sample{Cost: ms}
	c.Tried(0, relays[0], relays[1], down, good)
	for now := 2 * time.Second; now < time.Minute; now += 2 * time.Second {
		if c.Challenger(now, relays, ms) != 0 || c.Tried(now, relays[1], relays[0], good, down) {
			t.Fatalf("at %v it does not look for its relay, or returns to one that is down", now)
		}
	}
}
