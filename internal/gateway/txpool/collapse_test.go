package txpool_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"weft.dev/weft/internal/platform/step"
)

// The cores are offered twice what they can do, and clients send again after a second. Each sender
// calls one busy contract now and then, and otherwise any of many, so no sender gets far without the busy contract.
func TestAnOverloadedGatewayCarriesItsCeilingInEverySecond(t *testing.T) {
	const senders, seconds = 100, 2
	n := start(t, setup{})
	n.perGas = 100 * time.Nanosecond
	ceiling := int(cores * time.Second / (21_000 * n.perGas))
	g, busy := n.gateways[0], addressIn(0, "busy")
	accounts := make([]account, senders)
	for i := range accounts {
		accounts[i] = n.newAccount()
	}
	var open step.FIFO[*submission]
	began, sent, receipts := n.now, 0, 0
	for second := range 2 * seconds {
		for range time.Second / hop {
			for due := int(min(n.now-began, seconds*time.Second).Seconds() * float64(2*ceiling)); sent < due; sent++ {
				to := addressIn(1, sent)
				if sent%3 == 0 {
					to = busy
				}
				open.Push(g.take(accounts[sent%senders].call(uint64(sent/senders), to, nil)))
			}
			for open.Len() > 0 && n.now-open.Peek().sentAt >= time.Second {
				s := open.Pop()
				if g.Abandon(&s.request, context.DeadlineExceeded); s.err != nil {
					open.Push(g.take(s.request.Tx))
				}
			}
			n.step()
		}
		carried := int(g.Counts().Committed) - receipts
		if receipts += carried; carried < ceiling*9/10 {
			t.Errorf("second %d had %d receipts, and the cores can do %d", second, carried, ceiling)
		}
	}
}

func TestWhatIsShedGetsBackInByItsTurn(t *testing.T) {
	if overloadCores(t, setup{waiting: 4000}) == 0 {
		t.Error("nothing was shed")
	}
}

func TestABacklogThatFitsInItsInboxIsNotShed(t *testing.T) {
	if shed := overloadCores(t, setup{}); shed > 0 {
		t.Errorf("%d were shed", shed)
	}
}

// overloadCores gives the cores six times what they can do. Whatever is shed is sent again each second, in the reverse order.
func overloadCores(t *testing.T, s setup) (shed int) {
	const senders, seconds = 1000, 4
	n := start(t, s)
	n.perGas = 200 * time.Nanosecond
	ceiling := int(cores * time.Second / (21_000 * n.perGas))
	g, accounts, to := n.gateways[0], make([]account, senders), addressIn(0, "idle")
	for i := range accounts {
		accounts[i] = n.newAccount()
	}
	var all []*submission
	for second := 0; second < seconds || int(g.Counts().Committed) < len(all)-ceiling; second++ {
		before := g.Counts().Committed
		for i, s := range slices.Backward(all) {
			if s.err != nil {
				all[i], shed = g.take(s.request.Tx), shed+1
			}
		}
		for range time.Second / hop {
			for i := 0; i < 3 && second < seconds; i++ {
				all = append(all, g.take(accounts[len(all)%senders].call(uint64(len(all)/senders), to, nil)))
			}
			n.step()
		}
		if carried := int(g.Counts().Committed - before); carried < ceiling*9/10 {
			t.Fatalf("second %d had %d receipts, and the cores can do %d: %v, %+v", second, carried, ceiling, g.Status().InState, g.Counts())
		}
	}
	return shed
}
