package peers

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/detector"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/internal/platform/rpc/rpctest"
)

// machines are three, and each has a host of every group. The first is in the gateway's zone.
type machines struct {
	*Network
	t     *testing.T
	takes atomic.Pointer[func(machine int) time.Duration]
	asked [3]atomic.Int32
}

const quietGroups, usualAnswer = 40, 2 * time.Millisecond

func newMachines(t *testing.T) *machines {
	authority, all := rpctest.NewAuthority(t), &machines{t: t}
	file := &cluster.File{Groups: quietGroups, Nodes: []cluster.Node{{Name: "gateway", Role: cluster.Gateway, Zone: "0", Addr: "10.0.1.1:1"}}}
	for group := range entry.Group(quietGroups) {
		for machine := range all.asked {
			server, name := new(rpc.Server), fmt.Sprintf("host-%d-%d", group, machine)
			protocol.Witness.Handle(server, func(context.Context, *protocol.WitnessRequest) (*protocol.WitnessReply, error) {
				all.asked[machine].Add(1)
				time.Sleep((*all.takes.Load())(machine))
				return &protocol.WitnessReply{Witnesses: []entry.Witness{{AsOf: entry.Position(machine)}}}, nil
			})
			addr, _ := authority.Serve(server, name, cluster.Host)
			addr = strings.Replace(addr, "127.0.0.1", fmt.Sprint("10.0.0.", machine), 1)
			file.Nodes = append(file.Nodes, cluster.Node{Name: name, Role: cluster.Host, Group: group, Zone: fmt.Sprint(machine), Addr: addr})
		}
	}
	all.Network = New(file, "gateway", authority.Config("gateway", cluster.Gateway)).Over(clocktest.Sockets())
	t.Cleanup(all.Close)
	all.load(time.Second, well)
	return all
}

func well(int) time.Duration { return usualAnswer }

// load asks the groups in turn, each twice a second. It returns how many calls it made, how many requests each machine got, and how many of its answers were used.
func (all *machines) load(lasts time.Duration, takes func(machine int) time.Duration) (calls int, asked, used [3]int) {
	all.takes.Store(&takes)
	var open sync.WaitGroup
	var mu sync.Mutex
	for end := time.Now().Add(lasts); time.Now().Before(end); calls++ {
		open.Add(1)
		all.Witness(all.t.Context(), entry.Group(calls%quietGroups), make([]protocol.Want, 1), true, func(reply *protocol.WitnessReply, err error) {
			defer open.Done()
			mu.Lock()
			defer mu.Unlock()
			if err != nil {
				all.t.Error(err)
				return
			}
			used[reply.Witnesses[0].AsOf]++
		})
		time.Sleep(time.Second / 2 / quietGroups)
	}
	open.Wait()
	for i := range asked {
		asked[i] = int(all.asked[i].Swap(0))
	}
	return calls, asked, used
}

func TestWitnessesAvoidAMachineWhileItLosesHalfItsTime(t *testing.T) {
	if clocktest.Run(t, TestWitnessesAvoidAMachineWhileItLosesHalfItsTime) {
		return
	}
	all, began := newMachines(t), time.Now()
	crowded := func(machine int) time.Duration {
		const stop = 30 * time.Millisecond
		if machine == 0 {
			return usualAnswer + max(stop-time.Since(began)%(2*stop), 0)
		}
		return usualAnswer
	}
	if calls, asked, _ := all.load(2*time.Second, well); asked != [3]int{calls, 0, 0} {
		t.Errorf("well machines got %v of %d calls", asked, calls)
	}
	all.load(2*time.Second, crowded)
	if calls, asked, _ := all.load(10*time.Second, crowded); asked[0] > calls/5 || asked[0] == 0 {
		t.Errorf("the crowded machine got %d of %d calls", asked[0], calls)
	}
	all.load(3*time.Second, well)
	if calls, asked, _ := all.load(2*time.Second, well); asked != [3]int{calls, 0, 0} {
		t.Errorf("once it was well again, the machines got %v of %d calls", asked, calls)
	}
}

func TestAShortStopIsHedgedAndNotHeldAgainstItsHosts(t *testing.T) {
	if clocktest.Run(t, TestAShortStopIsHedgedAndNotHeldAgainstItsHosts) {
		return
	}
	all := newMachines(t)
	all.load(2*time.Second, well)
	for stop, state := range map[time.Duration]detector.State{Patience - time.Millisecond: detector.Healthy, time.Hour: detector.Lagging} {
		_, _, used := all.load(time.Millisecond, func(machine int) time.Duration { return [...]time.Duration{stop, usualAnswer, usualAnswer}[machine] })
		time.Sleep(Patience)
		if got := all.Hosts(0)[0].State(); used != [3]int{0, 1, 0} || got != state {
			t.Errorf("in a stop of %v the machines gave %v answers, and its host is %v", stop, used, got)
		}
		all.load(2*time.Second, well)
	}
}

func TestHedgesAddLittleWhenAllMachinesAreSlow(t *testing.T) {
	if clocktest.Run(t, TestHedgesAddLittleWhenAllMachinesAreSlow) {
		return
	}
	all, slow := newMachines(t), func(int) time.Duration { return 2 * Patience }
	all.load(5*time.Second, slow)
	if calls, asked, _ := all.load(20*time.Second, slow); asked[0]+asked[1]+asked[2] > calls+calls/8 {
		t.Errorf("%d calls made %v requests", calls, asked)
	}
}
