//go:build slow

package reads_test

import (
	"slices"
	"sync"
	"testing"

	"github.com/tidwall/gjson"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/lab/testnet"
)

// A reply has room for 32 entries' events or 7 blocks' opening logs. So pages end among empty blocks, and within full ones.
func TestPollsWithLittleRoomGiveEachOpeningLogAndEventOnce(t *testing.T) {
	n := start(t, devnet.Config{Shape: cluster.Shape{Sequencers: 1, Groups: 1, Replicas: 1, Gateways: 2}})
	n.EditFile(func(file *cluster.File) { file.Limits.ReplyBytes = 25_000 })
	n.Restart("role:gateway")
	gateways, from := []*client{n.client(0), n.client(1)}, newAccount()
	alone, shared := gateways[0].Call("eth_newFilter", object{}).Str, gateways[0].Call("eth_newFilter", object{}).Str
	var last gjson.Result
	for _, burst := range []int{1, 100, 2, 50} {
		for began := testnet.Quantity(gateways[0].Call("eth_blockNumber")); testnet.Quantity(gateways[0].Call("eth_blockNumber")) < began+12; {
			gateways[0].Call("eth_getBlockByNumber", "latest", false)
		}
		for i := range burst {
			last = gateways[0].emit(from, i).Get("logs.0")
		}
	}
	for filter, atOnce := range map[string]int{alone: 1, shared: 4} {
		var polled []gjson.Result
		for round := 0; !slices.ContainsFunc(polled, func(e gjson.Result) bool { return e.Raw == last.Raw }); round++ {
			pages := make([][]gjson.Result, atOnce)
			var polls sync.WaitGroup
			for i := range pages {
				polls.Go(func() {
					page, err := gateways[(round+i)%2].Try("eth_getFilterChanges", filter)
					if pages[i] = page.Array(); err != nil {
						t.Error(err)
					}
				})
			}
			polls.Wait()
			if pages = slices.DeleteFunc(pages, func(page []gjson.Result) bool { return len(page) == 0 }); len(pages) == 0 {
				t.Fatal("the polls gave nothing, though events are left")
			}
			slices.SortFunc(pages, func(a, b []gjson.Result) int { return slices.Compare(placeOf(a[0]), placeOf(b[0])) })
			polled = append(polled, slices.Concat(pages...)...)
		}
		wantEveryLogOnce(t, polled, 153)
	}
}

func placeOf(event gjson.Result) []uint64 {
	return []uint64{testnet.Quantity(event.Get("blockNumber")), testnet.Quantity(event.Get("transactionIndex"))}
}

// wantEveryLogOnce takes logs of transactions that each have one.
func wantEveryLogOnce(t *testing.T, polled []gjson.Result, wantEmitted int) {
	t.Helper()
	emitted := 0
	for i, event := range polled {
		place := placeOf(event)
		isOpening := place[1] == 0
		if !isOpening {
			emitted++
		}
		if i == 0 {
			continue
		}
		before := placeOf(polled[i-1])
		if isOpening && place[0] != before[0]+1 || !isOpening && (place[0] != before[0] || place[1] <= before[1]) {
			t.Fatalf("the log of block and transaction %v came after that of %v", place, before)
		}
	}
	if emitted != wantEmitted {
		t.Errorf("the polls gave %d of %d events", emitted, wantEmitted)
	}
}
