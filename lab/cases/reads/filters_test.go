//go:build slow

package reads_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/ops/launch"
	"weft.dev/weft/lab/testnet"
)

func startGateways(t *testing.T, count int) *network {
	return start(t, devnet.Config{Shape: cluster.Shape{Groups: 1, Replicas: 1, Lanes: 1, Gateways: count}}, testnet.WithLinks)
}

type pollAnswer struct {
	events gjson.Result
	err    error
}

func (c *client) startPoll(filter string) <-chan pollAnswer {
	answer := make(chan pollAnswer, 1)
	go func() {
		events, err := c.Try("eth_getFilterChanges", filter)
		answer <- pollAnswer{events, err}
	}()
	return answer
}

// Two polls overlap, and the gateway of one of them is cut off from another.
func TestOverlappingPollsSkipNoEventWhenGatewaysAreCutApart(t *testing.T) {
	n := startGateways(t, 3)
	one, two, from := n.client(1), n.client(2), newAccount()
	filter := two.Call("eth_newFilter", object{"address": emitter}).Str
	two.emit(from, 1)

	// This cut only holds the first poll for a moment, so that the other begins in the middle of it.
	release := n.Links.Cut([]string{"gateway-1"}, n.Role(cluster.Host))
	waiting := one.startPoll(filter)
	time.Sleep(300 * time.Millisecond)
	mend := n.Links.Cut([]string{"gateway-0"}, []string{"gateway-1"})
	release()
	time.Sleep(700 * time.Millisecond)

	two.emit(from, 2)
	second := <-two.startPoll(filter)
	first := <-waiting
	mend()
	time.Sleep(time.Second)
	third := two.Call("eth_getFilterChanges", filter)

	polled := slices.Concat(numbersOf(first.events), numbersOf(second.events), numbersOf(third))
	if !slices.Contains(polled, 1) || !slices.Contains(polled, 2) {
		t.Errorf("events 1 and 2 were emitted, and the polls gave %v (error %v), %v (error %v) and %v",
			numbersOf(first.events), first.err, numbersOf(second.events), second.err, numbersOf(third))
	}
}

// No polls overlap. A gateway is cut off from the hosts for 29 s, and the other is frozen.
func TestAPollThatTimesOutSkipsNoEvent(t *testing.T) {
	n := startGateways(t, 2)
	c, from := n.client(1), newAccount()
	filter := c.Call("eth_newFilter", object{"address": emitter}).Str
	c.emit(from, 1)

	mend := n.Links.Part([]string{"gateway-1"}, n.Role(cluster.Host))
	began, waiting := time.Now(), c.startPoll(filter)
	time.Sleep(time.Second)
	n.Do(launch.Pause, "gateway-0")
	time.Sleep(time.Until(began.Add(28500 * time.Millisecond)))
	mend()
	first := <-waiting
	n.Do(launch.Resume, "gateway-0")
	time.Sleep(time.Second)

	c.emit(from, 2)
	second := c.Call("eth_getFilterChanges", filter)
	if polled := slices.Concat(numbersOf(first.events), numbersOf(second)); !slices.Contains(polled, 1) {
		t.Errorf("events 1 and 2 were emitted; the first poll gave %v (error %d, %v), and the next %v", numbersOf(first.events), testnet.CodeOf(first.err), first.err, numbersOf(second))
	}
}

// A gateway dies in the middle of a poll, before it has sent a byte of the reply. The client polls again at the other.
func TestAGatewayThatDiesInAPollSkipsNoEvent(t *testing.T) {
	n := startGateways(t, 2)
	other, c, from := n.client(0), n.client(1), newAccount()
	filter := other.Call("eth_newFilter", object{"address": emitter}).Str
	other.emit(from, 1)

	// The cuts only hold the poll up.
	release := n.Links.Cut([]string{"gateway-1"}, n.Role(cluster.Host))
	waiting := c.startPoll(filter)
	time.Sleep(300 * time.Millisecond)
	n.Links.Cut([]string{"gateway-0"}, []string{"gateway-1"})
	release()
	time.Sleep(700 * time.Millisecond)
	n.Do(launch.Kill, "gateway-1")
	first := <-waiting

	other.emit(from, 2)
	// An error would tell the client that it may have missed something.
	second, err := other.Try("eth_getFilterChanges", filter)
	if polled := slices.Concat(numbersOf(first.events), numbersOf(second)); err == nil && !slices.Contains(polled, 1) {
		t.Errorf("events 1 and 2 were emitted; the first poll got no reply (%v), and the next gave %v", errors.Unwrap(first.err), numbersOf(second))
	}
}

// The filter also has the opening log of every block, of which most have no entry, and some pass while no gateway runs.
func TestAFilterOutlivesTheRestartOfEveryNode(t *testing.T) {
	n := start(t, devnet.Config{Shape: cluster.Shape{Groups: 1, Replicas: 1, Gateways: 1}})
	c, from := n.client(0), newAccount()
	filter := c.Call("eth_newFilter", object{}).Str
	var polled []string
	for i, killed := range [][]string{n.Role(cluster.Gateway), slices.Concat(n.Role(cluster.Gateway), n.Role(cluster.Sequencer), n.Role(cluster.Host))} {
		c.emit(from, 1+i)
		n.StartAfter(launch.Kill, killed...)
		for _, name := range killed {
			n.AwaitReady(name)
		}
		c = n.client(0)
		c.emit(from, 10+i)
		for _, event := range c.Call("eth_getFilterChanges", filter).Array() {
			polled = append(polled, event.Raw)
		}
	}
	var want []string
	for _, event := range c.Call("eth_getLogs", object{"fromBlock": gjson.Get(polled[0], "blockNumber").Str}).Array() {
		want = append(want, event.Raw)
	}
	if len(polled) < 4 || len(want) < len(polled) || !slices.Equal(polled, want[:len(polled)]) {
		t.Errorf("the polls gave %v, but the chain has %v", polled, want)
	}
}
