package runner

import (
	"slices"
	"testing"
	"time"
)

var abc = []string{"a", "b", "c"}

// A trio is a group whose replicas ask each other at once.
type trio struct {
	now     time.Duration
	rotas   map[string]*Rota
	runners map[string]string // as each sees it
	dead    string
}

func newTrio() *trio {
	g := &trio{now: time.Minute, rotas: map[string]*Rota{}, runners: map[string]string{}}
	for _, name := range abc {
		g.rotas[name], g.runners[name] = NewRota(name), name
	}
	return g
}

// run fails unless some replica is running at every step, and all have one runner in the end. It returns that.
func (g *trio) run(t *testing.T, d time.Duration) string {
	t.Helper()
	live := slices.DeleteFunc(slices.Clone(abc), func(name string) bool { return name == g.dead })
	for end := g.now + d; g.now < end; g.now += 10 * time.Millisecond {
		for _, name := range slices.Concat(live, live) {
			g.step(name)
		}
		if !slices.ContainsFunc(live, func(name string) bool { return g.runners[name] == name }) {
			t.Fatalf("at %v nobody runs: %v", g.now, g.runners)
		}
	}
	if slices.ContainsFunc(live, func(name string) bool { return g.runners[name] != g.runners[live[0]] }) {
		t.Fatalf("at %v there are several runners: %v", g.now, g.runners)
	}
	return g.runners[live[0]]
}

func (g *trio) step(name string) {
	r := g.rotas[name]
	runner, asked := r.Choose(g.now, InTurn(abc, g.now))
	if g.runners[name] = runner; runner != name {
		asked = append(asked, runner)
	}
	for _, other := range asked {
		if other == g.dead || g.runners[other] != other {
			r.Failed(g.now, other)
		} else if r.Served(other); g.rotas[other].IsLagging(g.now) {
			r.Lags(g.now, other)
		}
	}
}

func TestTheRoleMovesWhenItsReplicaFailsOrLags(t *testing.T) {
	g := newTrio()
	lag := func(names ...string) func() {
		return func() {
			for _, name := range names {
				g.rotas[name].Lags(g.now, name)
			}
		}
	}
	for _, step := range []struct {
		what   string
		do     func()
		within time.Duration
		want   string
	}{
		{"at first", func() {}, time.Second, "a"},
		{"a has died", func() { g.dead = "a" }, 100 * time.Millisecond, "b"},
		{"a is still dead", func() {}, time.Minute, "b"},
		{"a is back", func() { g.dead = "" }, latestProbe + time.Second, "a"},
		{"a lags", lag("a"), 100 * time.Millisecond, "b"},
		{"b lags too", lag("b"), 100 * time.Millisecond, "c"},
		{"all lag", lag("c"), 100 * time.Millisecond, "a"},
		{"none lags any more", func() {}, 2 * laggingFor, "a"},
	} {
		if step.do(); g.run(t, step.within) != step.want {
			t.Fatalf("%s: the runner is not %s: %v", step.what, step.want, g.runners)
		}
	}
}

func TestEveryReplicaHasATurnInEachRound(t *testing.T) {
	g := newTrio()
	g.run(t, round-g.now)
	for _, want := range []string{"b", "c", "a"} {
		if got := g.run(t, turn); got != want {
			t.Errorf("it is %s's turn, but %s runs", want, got)
		}
	}
}

func TestAReplicaDoesNotFollowARunnerThatItHasDifferedFrom(t *testing.T) {
	r := NewRota("b")
	r.Served("a")
	r.Distrust(0, "a")
	r.Lags(0, "b")
	if runner, probes := r.Choose(time.Second, abc[:2]); runner != "b" || probes != nil {
		t.Errorf("it follows %s, and asks %v", runner, probes)
	}
}
