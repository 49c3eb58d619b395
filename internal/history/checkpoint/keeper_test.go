package checkpoint_test

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"weft.dev/weft/internal/history/checkpoint"
	"weft.dev/weft/internal/history/segment/segmenttest"
	"weft.dev/weft/internal/platform/objects"
)

func (n *node) storedVows() []objects.Object {
	listed, err := n.store.List(n.Context(), checkpoint.VowsDirectory, "")
	must(n, err)
	return listed
}

// putBack leaves only these vows in the node's store.
func (n *node) putBack(old []objects.Object) {
	for _, o := range n.storedVows() {
		must(n, n.store.Delete(n.Context(), o.Name))
	}
	for _, o := range old {
		must(n, n.store.Put(n.Context(), o.Name, strings.NewReader(""), 0))
	}
}

func (n *node) forget() {
	n.putBack(nil)
	n.restart()
}

// Bug 367.
func TestAStoreThatHasLostItsVowsLetsNoOtherSideBeSigned(t *testing.T) {
	a, b, c := twoSides(t, 30)
	a.signs(15)
	b.reaches = []*node{c}
	b.putBack(nil)
	c.refuses(15, forked)
	b.restart()
	c.refuses(15, "must bring back history-0")
	connect(a, b, c)
	c.refuses(15, forked)
	a.seal(left, 21, 40).signs(35)
}

func TestAnOldCopyOfAStoreLetsNoOtherSideBeSigned(t *testing.T) {
	nodes := newNodes(t, 3)
	a, b, c := nodes[0].seal(left, 1, 10), nodes[1], nodes[2].seal(left, 1, 10).seal(right, 11, 30)
	a.signs(5)
	old := b.storedVows()
	a.reaches, b.reaches, c.reaches = []*node{b}, []*node{c}, []*node{b}
	a.seal(left, 11, 20).signs(15)
	b.putBack(old)
	b.restart()
	c.refuses(15, "must bring back history-0")
	connect(a, b, c)
	c.refuses(15, forked)
}

func TestNodesThatOneSideHasAddedMakeNoSecondQuorum(t *testing.T) {
	nodes := newNodes(t, 5)
	a, b, c := nodes[0].seal(left, 1, 20), nodes[1], nodes[2].seal(right, 1, 30)
	list(a, b, c)
	connect(a, b)
	a.signs(15)
	c.listed = nodes
	connect(nodes[2:]...)
	c.refuses(15, "must bring back history-0 and history-1")
	list(nodes...)
	c.refuses(15, forked)
}

func TestSigningGoesOnOnceALostNodeIsRemoved(t *testing.T) {
	a, b, _ := twoSides(t, 30)
	a.signs(15)
	a.restart()
	a.seal(left, 21, 40).refuses(35, "must bring back history-2, or remove")
	list(a, b)
	a.signs(35)
}

// This is a limit of the promises. Nodes that have all forgotten a vow are as they would be had it never been made.
func TestOneMemoryOfAVowIsEnough(t *testing.T) {
	for _, memory := range []string{"a process", "a store"} {
		a, b, c := twoSides(t, 30)
		a.signs(15)
		connect(b, c)
		a.reaches, b.reaches, c.reaches = nil, nil, nil
		b.forget()
		c.forget()
		if memory == "a process" {
			a.putBack(nil)
		} else {
			a.restart()
		}
		connect(b, c)
		c.refuses(15, "must bring back history-0")
		connect(a, b, c)
		c.refuses(15, forked)
		for _, n := range []*node{a, b, c} {
			if len(n.storedVows()) != 1 {
				t.Errorf("%s has not stored the vow that %s had kept", n.name, memory)
			}
		}
	}
}

func TestNodesRememberWhatASharedStoreHasLost(t *testing.T) {
	a, b, c := twoSides(t, 30)
	for _, n := range []*node{a, b, c} {
		n.keeper.Store, n.keeper.Shared = b.store, true
	}
	a.signs(15)
	b.putBack(nil)
	c.refuses(15, forked)
}

func TestOnlyOneSideIsSignedWhileAnyStoreHasAVow(t *testing.T) {
	signings := 0
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		nodes := newNodes(t, 3+random.IntN(3))
		for i, n := range nodes {
			n.seal([]segmenttest.Side{left, right}[i%2], 1, segmenttest.LastShared+1).reaches = nil
		}
		var signed [2]bool
		for range 60 {
			i := random.IntN(len(nodes))
			n := nodes[i]
			n.reaches = slices.DeleteFunc(slices.Clone(nodes), func(*node) bool { return random.IntN(2) == 0 })
			switch random.IntN(5) {
			case 0:
				must(t, n.keeper.Copy(t.Context()))
			case 1:
				n.restart()
			case 2:
				if slices.ContainsFunc(nodes, func(other *node) bool { return other != n && len(other.storedVows()) > 0 }) {
					n.forget()
				}
			default:
				if _, err := n.prove(key, segmenttest.LastShared+1, 0); err == nil {
					signed[i%2] = true
					signings++
				}
			}
		}
		if signed[0] && signed[1] {
			t.Errorf("seed %d: one key has signed both sides", seed)
		}
	}
	if signings < 200 {
		t.Errorf("only %d checkpoints were signed", signings)
	}
}
