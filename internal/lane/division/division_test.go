package serial

import (
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/attempt/cache"
	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/platform/step"
	"weft.dev/weft/lab/known"
)

// A divided is a Division whose lanes take no steps.
type divided struct {
	*Division
	senders uint16
	now     time.Duration
}

func newDivided() *divided {
	config := Config{Cache: cache.New(1, nil)}
	return &divided{Division: Divide([]*Lane{New(config, new(step.Clock), nil), New(config, new(step.Clock), nil)})}
}

// offer routes a call that writes some contracts. With the sender 0, it is a new sender's.
func (d *divided) offer(sender, selector byte, contracts ...byte) (_ *Offer, loop int) {
	o := &Offer{Tx: &evm.Tx{Message: evm.Message{Data: []byte{selector}}}}
	if o.Sender[19] = sender; sender == 0 {
		d.senders++
		o.Sender[17], o.Sender[18] = byte(d.senders>>8), byte(d.senders)
	}
	for _, contract := range contracts {
		o.Keys = append(o.Keys, entry.Claim{Key: entry.Key{Address: common.Address{19: contract}}, Write: true})
	}
	f, loop := d.route(o)
	f.predicted.Add(1)
	return o, loop
}

// call is offer for a call that ends at once.
func (d *divided) call(sender, selector byte, contracts ...byte) (loop int) {
	_, loop = d.offer(sender, selector, contracts...)
	return loop
}

func (d *divided) run(plans int, isStrained bool, traffic func(round int)) {
	for range plans {
		for round := range 500 {
			traffic(round)
		}
		if d.now += planEvery; isStrained {
			d.lanes[0].strain.Add(1)
		}
		d.plan()
	}
}

func TestOnlyAStrainedLoopIsDividedAndOnlyBetweenCallsThatDoNotMeet(t *testing.T) {
	for name, c := range map[string]struct {
		isStrained, isDivided bool
		sender, second        byte // the second family's contract
		bridgeEvery           int
	}{
		"unrelated":                 {true, true, 0, 2, 0},
		"not strained":              {false, false, 0, 2, 0},
		"on one contract":           {true, false, 0, 1, 0},
		"of one sender":             {true, false, 7, 2, 0},
		"a rare call uses both":     {true, true, 0, 2, 200},
		"a frequent call uses both": {true, false, 0, 2, 2},
	} {
		d := newDivided()
		d.run(20, c.isStrained, func(round int) {
			d.call(c.sender, 1, 1)
			d.call(c.sender, 2, c.second)
			if c.bridgeEvery > 0 && round%c.bridgeEvery == 0 {
				d.call(0, 3, 1, 2)
			}
		})
		if isDivided := d.call(0, 1, 1) != d.call(0, 2, c.second); isDivided != c.isDivided {
			t.Errorf("%s: divided is %v", name, isDivided)
		}
	}
}

func TestAVeryBusySenderNeverWaitsToChangeLoops(t *testing.T) {
	d := newDivided()
	d.run(20, true, func(round int) {
		d.call(7, 1, 1)
		if d.call(0, 2, 2); round == 400 {
			d.call(7, 2, 2)
		}
	})
	if d.call(0, 1, 1) != d.call(0, 2, 2) {
		t.Error("its calls are in two loops")
	}
}

func TestCallsThatBeginToMeetComeTogetherOnceTheOldLoopIsDoneWithThem(t *testing.T) {
	d := newDivided()
	d.run(10, true, func(int) { d.call(0, 1, 1); d.call(0, 1, 1); d.call(0, 2, 2) })
	old, oldLoop := d.offer(0, 2, 2)
	d.run(1, false, func(int) { d.call(0, 1, 1); d.call(0, 1, 1); d.call(0, 2, 1) })
	next, loop := d.offer(0, 2, 1)
	if loop != d.call(0, 1, 1) {
		t.Fatal("they are still apart")
	}
	if !d.lanes[oldLoop].hasMoved(&job{Offer: old}) || d.lanes[loop].hasMoved(&job{Offer: next}) {
		t.Error("only the new loop may make further attempts")
	}
	const heardWithin = 20 * time.Millisecond
	isOverAfter := func(wait time.Duration) bool { return next.move.isOver(d.now+wait, heardWithin) }
	if old.countAttempts(oldLoop, 2, d.now); isOverAfter(longestMove) || !isOverAfter(longestMove+heardWithin) {
		t.Error("a call must wait for the old loop, but not for ever")
	}
	d.now += longestMove
	if old.countAttempts(oldLoop, -1, d.now); isOverAfter(longestMove) {
		t.Error("a call must wait while the old loop is finishing its attempts")
	}
	if old.countAttempts(oldLoop, -1, d.now); isOverAfter(0) || !isOverAfter(heardWithin) {
		t.Error("a call must wait until the old loop's last writes have been heard, and no longer")
	}
}

func TestOneSenderDoesNotKeepUnrelatedCallsInOneLoop(t *testing.T) {
	known.Bug(t, 371).FailsWith("they are in one loop")
	d := newDivided()
	d.run(20, true, func(round int) {
		d.call(0, 1, 1)
		d.call(0, 2, 2)
		if round%25 == 0 { // the same selectors, on a contract of its own
			d.call(7, 1, 3)
			d.call(7, 2, 3)
		}
	})
	if d.call(0, 1, 1) == d.call(0, 2, 2) {
		t.Error("they are in one loop")
	}
}
