package review

import (
	"math/big"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
)

const (
	readGap   = 3 * time.Millisecond
	echoEvery = 8 // receipts
)

type (
	atPosition struct {
		Position hexutil.Uint64 `json:"position"`
	}
	callArgs struct {
		To   *common.Address `json:"to,omitempty"`
		Data hexutil.Bytes   `json:"data"`
	}
	logRange struct {
		From    hexutil.Uint64   `json:"fromBlock"`
		To      hexutil.Uint64   `json:"toBlock"`
		Address []common.Address `json:"address"`
	}
	digest struct {
		Name, Digest, Error string
		Group               int
	}
)

// back returns a number at most n, and usually near it.
func back(n uint64) uint64 { return n - rand.N(min(n, pick([]uint64{1, 30, 3000, n}))+1) }

func (c *client) recent() *sending {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.sendings[back(uint64(len(c.sendings)-1))]
}

func (c *client) keepReading(end time.Time) {
	var all sync.WaitGroup
	for time.Now().Before(end) {
		all.Go(c.read) // readWait bounds their number
		time.Sleep(readGap)
	}
	all.Wait()
}

func (c *client) read() {
	var at any = "latest"
	if rand.N(2) == 0 {
		at = atPosition{hexutil.Uint64(back(c.position.Load() + 3))}
	}
	a := pick([]common.Address{c.knots[0], pick(c.knots)})
	switch n := rand.N(100); {
	case n < 20:
		c.ask(readWait, "eth_getStorageAt", a, common.Hash{31: byte(rand.N(3))}, at)
	case n < 30:
		c.ask(readWait, "eth_getBalance", pick([]common.Address{a, pick(c.wealthy)}), at)
	case n < 45:
		if from := c.recent().from; from != funderAddress { // its past is not in the record
			c.ask(readWait, "eth_getTransactionCount", from, at)
		}
	case n < 55:
		c.ask(readWait, "eth_call", callArgs{Data: survey(c.knots[0], pick(c.knots), pick(c.knots))}, at)
	case n < 60:
		c.ask(readWait, "eth_call", callArgs{new(pick(c.tokens)), token.Call("balanceOf", holder())}, at)
	case n < 65:
		c.ask(readWait, "eth_call", callArgs{&c.mint, mint.Call("minted")}, at)
	case n < 70:
		cell := pick([]*big.Int{number(3), big.NewInt(time.Now().Unix())})
		c.ask(readWait, "eth_call", callArgs{new(pick([]common.Address{a, c.knots[6]})), knot.Call("cells", cell)}, at)
	case n < 85:
		t := c.recent()
		c.note(t, c.ask(readWait, "eth_getTransactionReceipt", t.hash))
	case n < 90:
		c.ask(readWait, "weft_position")
	case n < 94:
		c.ask(readWait, "eth_getBlockByNumber", pick([]any{"latest", hexutil.Uint64(back(c.block.Load()))}), false)
	case n < 97:
		from := hexutil.Uint64(back(c.block.Load()))
		c.ask(readWait, "eth_getLogs", logRange{from, from + 1, []common.Address{a}})
	case n < 99:
		if t := c.recent(); t.done.Load() {
			c.send(rand.N(len(c.urls)), t, readWait)
		}
	default:
		c.ask(readWait, "weft_digests", hexutil.Uint64(back(c.position.Load())))
	}
}

// echo asks another gateway about a receipt, the moment that it has come.
func (c *client) echo(t *sending, answer *call) {
	gateway, r := (answer.Gateway+1)%len(c.urls), decode[receipt](answer.Result)
	at := pick([]any{atPosition{r.Position}, atPosition{r.Position}, atPosition{r.Position - 1}, "latest"})
	switch n := rand.N(5); {
	case n == 0:
		c.askAt(gateway, readWait, "eth_call", callArgs{Data: almanac}, atPosition{r.Position})
	case n == 3 && len(r.Logs) > 0 && isTransferEvent(r.Logs[0]):
		data := token.Call("balanceOf", common.Address(r.Logs[0].Topics[1+rand.N(2)][12:]))
		c.askAt(gateway, readWait, "eth_call", callArgs{&r.Logs[0].Address, data}, atPosition{r.Position})
	case n == 1:
		c.askAt(gateway, readWait, "eth_getTransactionReceipt", t.hash)
	case n == 2 || len(r.Logs) == 0:
		c.askAt(gateway, readWait, "eth_getTransactionCount", t.from, at)
	default:
		c.askAt(gateway, readWait, "eth_getStorageAt", pick(r.Logs).Address, common.Hash{31: byte(rand.N(2))}, at)
	}
}

// almanac is creation code that returns the block's number and time.
var almanac = program.New().Op(vm.NUMBER, vm.PUSH0, vm.MSTORE, vm.TIMESTAMP).Push(32).Op(vm.MSTORE).Return(0, 64).Bytes()

// survey is creation code that returns several knots' digests and balances: one read of several groups.
func survey(knots ...common.Address) []byte {
	p := program.New().Mstore(knot.Call("digest"), 1) // what a creation returns must not begin with 0xef
	for i, k := range knots {
		p.StaticCall(nil, k, 1, 4, 32+64*i, 32).Push(k).Op(vm.BALANCE).Push(64 + 64*i).Op(vm.MSTORE)
	}
	return p.Return(0, 32+64*len(knots)).Bytes()
}

// follow is a log poller, which goes on from the block after the last that it was given.
func (c *client) follow(next uint64, end time.Time) {
	for ; time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
		last := min(uint64(decode[hexutil.Uint64](c.ask(readWait, "eth_blockNumber").Result)), next+20)
		if last >= next && c.ask(readWait, "eth_getLogs", logRange{hexutil.Uint64(next), hexutil.Uint64(last), append([]common.Address{c.mint}, c.knots...)}).Error == "" {
			next = last + 1
		}
	}
}

// demand asks the mended network for everything once more.
func (c *client) demand(firstBlock uint64) {
	const atOnce = 256
	c.deadline = time.Now().Add(patience)
	each(len(c.sendings), atOnce, func(i int) {
		if t := c.sendings[i]; t.saved.Load() && !t.done.Load() {
			c.insist("eth_getTransactionReceipt", t.hash)
		}
	})
	time.Sleep(2 * time.Second) // for those whose fate nobody was told
	c.final.Store(true)
	c.deadline = time.Now().Add(patience)
	last := decode[hexutil.Uint64](c.insist("eth_blockNumber").Result)
	each(len(c.sendings), atOnce, func(i int) {
		hash := c.sendings[i].hash
		if c.ask(readWait, "eth_getTransactionReceipt", hash).Error != "" {
			if again := c.ask(4*readWait, "eth_getTransactionReceipt", hash); again.Error != "" {
				c.giveUp([]any{again.Method, hash, again.Error})
			}
		}
	})
	c.deadline = time.Now().Add(patience)
	firstBlock -= min(firstBlock, 256) // for BLOCKHASH
	each(int(last)+1-int(firstBlock), atOnce, func(i int) {
		block := c.insist("eth_getBlockByNumber", hexutil.Uint64(firstBlock+uint64(i)), false)
		if block.found() && i%4 == 0 {
			c.insist("eth_getBlockByHash", decode[servedBlock](block.Result).Hash, false)
		}
	})
	each(len(c.knots), atOnce, func(i int) {
		c.insist("eth_call", callArgs{Data: survey(c.knots[i])}, "latest")
	})
	each(len(c.wealthy), atOnce, func(i int) { c.insist("eth_getBalance", c.wealthy[i], "latest") })
	c.lastDigests()
}

// lastDigests asks until every host has the end of the log. The run fails unless that is before the deadline.
func (c *client) lastDigests() {
	end := c.insist("weft_position").Result
	for time.Now().Before(c.deadline) {
		digests := decode[[]digest](c.insist("weft_digests", end).Result)
		if !slices.ContainsFunc(digests, func(d digest) bool { return d.Error != "" }) {
			return
		}
		time.Sleep(time.Second)
	}
	c.giveUp("the last digests did not come in time")
	c.ask(4*readWait, "weft_digests", end) // too late to count, but it shows whether the hosts were at fault
}
