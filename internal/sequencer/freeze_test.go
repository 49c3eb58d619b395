package sequencer

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/node/nodetest"
	"weft.dev/weft/internal/sequencer/raftloop"
)

// A freezingGroup has machines that can freeze for 60 ms in about every 300, each at its own times.
type freezingGroup struct {
	*group
	thawsAt sync.Map // by name
	loses   sync.Map // by name: the percentage of its time that a hypervisor takes
	stolen  sync.Map // by name
}

type stolenTime struct {
	at    time.Time
	total time.Duration
}

func newFreezingGroup(t *testing.T, sequencers int) *freezingGroup {
	g, c := new(freezingGroup), nodetest.New(t, cluster.Shape{Sequencers: sequencers, Gateways: 1})
	c.AwaitThaw = func(name string) {
		if at, found := g.thawsAt.Load(name); found {
			time.Sleep(time.Until(at.(time.Time)))
		}
	}
	c.Stolen = func(name string) time.Duration { // only that node's meter calls it
		last, _ := g.stolen.LoadOrStore(name, stolenTime{at: time.Now()})
		percent, _ := g.loses.LoadOrStore(name, 0)
		now := stolenTime{time.Now(), last.(stolenTime).total + time.Since(last.(stolenTime).at)*time.Duration(percent.(int))/100}
		g.stolen.Store(name, now)
		return now.total
	}
	g.group = startGroup(t, c, Run)
	for name := range g.envs {
		g.ready(name)
	}
	return g
}

func (g *freezingGroup) keepFreezing(lasts time.Duration, names ...string) {
	end := time.Now().Add(lasts)
	for _, name := range names {
		go func() {
			for random := rand.New(rand.NewPCG(raftloop.IDOf(name), 0)); time.Now().Before(end) && g.t.Context().Err() == nil; time.Sleep(60 * time.Millisecond) {
				time.Sleep(milliseconds(120 + random.Int64N(240)))
				g.thawsAt.Store(name, time.Now().Add(60*time.Millisecond))
			}
		}()
	}
}

// changesIn submits for a while, and counts the batches that have another tenure than the one before.
func (g *freezingGroup) changesIn(d time.Duration) (changes int) {
	var last uint64
	for end := time.Now().Add(d); time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
		g.submit(1)
		head, err := g.gateway.Latest(g.t.Context())
		if err != nil {
			g.t.Fatal(err)
		}
		if last != 0 && head.Tenure != last {
			changes++
		}
		last = head.Tenure
	}
	return changes
}

func TestALeaderThatKeepsFreezingHandsOverOnce(t *testing.T) {
	if clocktest.Run(t, TestALeaderThatKeepsFreezingHandsOverOnce) {
		return
	}
	// Of five, one follower freezes too, and must not be the heir.
	for sequencers, alsoFrozen := range map[int]int{3: 0, 5: 1} {
		t.Run(fmt.Sprint(sequencers), func(t *testing.T) {
			g := newFreezingGroup(t, sequencers)
			leader, followers := g.roles()
			frozen := append(followers[:alsoFrozen], leader)
			g.keepFreezing(time.Minute, frozen...)
			if changes := g.changesIn(2 * time.Second); changes != 1 || slices.Contains(frozen, g.gateway.Leader().Name) {
				t.Fatalf("after 2 s and %d changes %s leads, while %v freeze", changes, g.gateway.Leader().Name, frozen)
			}
			if changes := g.changesIn(40 * time.Second); changes > 0 {
				t.Errorf("the leader changed %d more times", changes)
			}
			g.checkAll()
		})
	}
}

// Followers that were held to be slow, for trouble that they once shared with the leader, could not take over.
func TestEarlierFreezesOfAllDelayNoHandOver(t *testing.T) {
	if clocktest.Run(t, TestEarlierFreezesOfAllDelayNoHandOver) {
		return
	}
	g := newFreezingGroup(t, 3)
	leader, followers := g.roles()
	for range 2 {
		g.keepFreezing(3*time.Second, append(followers, leader)...)
		time.Sleep(6 * time.Second)
	}
	g.keepFreezing(time.Minute, leader)
	if changes := g.changesIn(2 * time.Second); changes != 1 {
		t.Errorf("the leader changed %d times", changes)
	}
}

func TestFreezesChangeNoLeaderIfThatWouldNotHelp(t *testing.T) {
	if clocktest.Run(t, TestFreezesChangeNoLeaderIfThatWouldNotHelp) {
		return
	}
	for what, count := range map[string]int{"one follower": 1, "both followers": 2, "all": 3} {
		t.Run(what, func(t *testing.T) {
			g := newFreezingGroup(t, 3)
			leader, followers := g.roles()
			for spell := range 3 {
				g.keepFreezing(10*time.Second, append(followers, leader)[:count]...)
				if changes := g.changesIn(15 * time.Second); changes > 0 {
					t.Errorf("in or after spell %d the leader changed %d times", spell+1, changes)
				}
			}
		})
	}
}

func TestALeaderThatLosesMuchOfItsTimeHandsOverOnlyToOneThatLosesFarLess(t *testing.T) {
	if clocktest.Run(t, TestALeaderThatLosesMuchOfItsTimeHandsOverOnlyToOneThatLosesFarLess) {
		return
	}
	// The leader's percentage comes first. The value is the index of the one that should lead.
	for percents, want := range map[[3]int]int{{50, 15, 3}: 2, {45, 15, 50}: 1, {15, 0, 0}: 0, {50, 35, 40}: 0} {
		t.Run(fmt.Sprint(percents), func(t *testing.T) {
			g := newFreezingGroup(t, 3)
			leader, followers := g.roles()
			names := append([]string{leader}, followers...)
			for i, name := range names {
				g.loses.Store(name, percents[i])
			}
			if changes := g.changesIn(3 * time.Second); changes != min(want, 1) || g.gateway.Leader().Name != names[want] {
				t.Fatalf("after 3 s and %d changes %s leads, and not %s", changes, g.gateway.Leader().Name, names[want])
			}
			if changes := g.changesIn(35 * time.Second); changes > 0 {
				t.Errorf("the leader changed %d more times", changes)
			}
			g.checkAll()
		})
	}
}

func TestASlowLeadersHeirIsNotOneThatLosesMuchOfItsTime(t *testing.T) {
	if clocktest.Run(t, TestASlowLeadersHeirIsNotOneThatLosesMuchOfItsTime) {
		return
	}
	for unlucky := range 2 {
		t.Run(fmt.Sprint(unlucky), func(t *testing.T) {
			g := newFreezingGroup(t, 3)
			leader, followers := g.roles()
			g.loses.Store(followers[unlucky], 45)
			g.changesIn(2 * time.Second)
			g.keepFreezing(time.Minute, leader)
			if changes := g.changesIn(2 * time.Second); changes != 1 || g.gateway.Leader().Name != followers[1-unlucky] {
				t.Errorf("after %d changes %s leads, and %s loses its time", changes, g.gateway.Leader().Name, followers[unlucky])
			}
		})
	}
}

func TestTheLeadSeldomGoesRoundIfLeadingIsWhatLosesTime(t *testing.T) {
	if clocktest.Run(t, TestTheLeadSeldomGoesRoundIfLeadingIsWhatLosesTime) {
		return
	}
	g, changes := newFreezingGroup(t, 3), 0
	for range 25 {
		for name := range g.envs {
			g.loses.Store(name, 0)
		}
		g.loses.Store(g.gateway.Leader().Name, 50)
		changes += g.changesIn(time.Second)
	}
	if changes == 0 || changes > 3 {
		t.Errorf("the leader changed %d times in 25 s", changes)
	}
}
