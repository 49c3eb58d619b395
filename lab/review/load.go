package review

import (
	"cmp"
	"crypto/ecdsa"
	"errors"
	"fmt"
	"math/big"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/lab/contracts"
	"weft.dev/weft/lab/workload"
)

const (
	devKey      = "ac0974bec39a17e36ba4a6b4d238ff944bacb478cbed5efcae784d7bf4f2ff80"
	sendWait    = 8 * time.Second
	readWait    = 3 * time.Second
	resendAfter = 250 * time.Millisecond
	patience    = 45 * time.Second // after the load, for everything to finish
	maxErrand   = 12_000           // errands under way; further ones are skipped
	richCount   = 400
	subscribers = 4
)

var funderAddress = newSender(must(crypto.HexToECDSA(devKey))).address

var knot, token, mint, factory = contracts.Get("Knot"), contracts.Get("Token"), contracts.Get("Mint"), contracts.Get("Factory")

// A sender belongs to one errand at a time.
type sender struct {
	key     *ecdsa.PrivateKey
	address common.Address
	nonce   uint64
	rich    bool
	hot     bool      // it is part of the flood
	via     *recorder // its team's; nil if it has no key
}

func newSender(key *ecdsa.PrivateKey) *sender {
	return &sender{key: key, address: crypto.PubkeyToAddress(key.PublicKey)}
}

// A deed is what a transaction does.
type deed struct {
	to    *common.Address
	value int64
	data  []byte
}

// A sending is a signed transaction, and what the client has heard of it.
type sending struct {
	raw         hexutil.Bytes
	hash        common.Hash
	from        common.Address
	via         *recorder
	signed      instant
	saved, done atomic.Bool
}

type client struct {
	*recorder
	signer   types.Signer
	funder   *sender
	deadline time.Time

	knots, tokens, stamps  []common.Address
	mint, factory, furnace common.Address
	wealthy                []common.Address
	rich, poor             chan *sender   // the idle ones
	market                 *workload.Plan // nil if the run has none

	echoes          sync.WaitGroup
	skipped         atomic.Int64
	position, block atomic.Uint64 // of a recent receipt
	mu              sync.Mutex
	sendings        []*sending
	lastLogs        map[common.Address]mark // when its transaction was signed, and its position
}

// A run is what the client is told to do.
type run struct {
	urls     []string
	rate     float64
	start    time.Time // zero for as soon as it is set up
	duration time.Duration
	flood    flood
	market   workload.Config // none at a rate of zero

	hostileKey, noisyKey string
}

// load records a run, whatever the network does once it is set up.
func load(path string, run run) error {
	c, err := prepare(path, run)
	if err != nil {
		return err
	}
	return c.play(run)
}

// prepare opens the record, and deploys and funds what the run needs.
func prepare(path string, run run) (*client, error) {
	r, err := newRecorder(path, run.urls)
	if err != nil {
		return nil, err
	}
	c := &client{recorder: r, lastLogs: map[common.Address]mark{}, deadline: time.Now().Add(run.duration + patience)}
	c.rich, c.poor = make(chan *sender, richCount), make(chan *sender, maxErrand)
	if err = c.setUp(run.flood); err == nil && run.market.Rate > 0 {
		c.market, err = c.setUpMarket(run.market, run.duration)
	}
	if err == nil && !run.start.IsZero() && time.Now().After(run.start) {
		err = fmt.Errorf("the set-up ended %v after the load was to start", time.Since(run.start))
	}
	if err != nil {
		return nil, errors.Join(err, r.close())
	}
	return c, nil
}

// play sends the load, asks for everything once more, and closes the record.
func (c *client) play(run run) error {
	flood, duration, firstBlock := run.flood, run.duration, c.block.Load()
	time.Sleep(time.Until(run.start))
	began := time.Now()
	end := began.Add(duration)
	c.deadline = end.Add(patience)
	fmt.Printf("load from %d to %d\n", began.Unix(), end.Unix())

	var all sync.WaitGroup
	all.Go(func() { c.keepReading(end) })
	all.Go(func() { c.follow(firstBlock, end) })
	for i := range subscribers {
		all.Go(func() {
			for ; time.Now().Before(end); time.Sleep(listenFor) {
				all.Go(func() { c.watch(pick(c.knots[:1+5*i])) }) // one always has the hot contract
			}
		})
	}
	if flood.rate > 0 {
		from, to := began.Add(duration/4), end.Add(-duration/4)
		fmt.Printf("flood from %d to %d\n", from.Unix(), to.Unix())
		all.Go(func() { c.offer(flood.rate, from, to, lender(sender{hot: true})) })
	}
	if c.market != nil {
		all.Go(func() { c.trade(c.market, began) })
	}
	if run.hostileKey != "" {
		via := c.as(hostileTeam, run.hostileKey)
		all.Go(func() { c.attack(via, end) })
	}
	if run.noisyKey != "" {
		via := c.as(noisyTeam, run.noisyKey)
		all.Go(func() { c.offer(noisyRate, began, end, lender(sender{via: via})) })
		all.Go(func() { c.parrot(via, end) })
	}
	c.offer(run.rate, began, end, c.lend)
	all.Wait()
	c.echoes.Wait()
	fmt.Printf("%d transactions signed, %d errands skipped, drained in %.1f s\n", len(c.sendings), c.skipped.Load(), time.Since(end).Seconds())
	c.demand(firstBlock)
	return c.close()
}

// offer starts errands at a rate, however the network answers, and waits for them.
func (c *client) offer(rate float64, due, end time.Time, lend func(errand func(*sender) bool)) {
	var all sync.WaitGroup
	for room := make(chan struct{}, maxErrand); due.Before(end); {
		time.Sleep(time.Until(due))
		errand, size := c.drawErrand()
		due = due.Add(time.Duration(float64(size) / rate * float64(time.Second)))
		select {
		case room <- struct{}{}:
			all.Go(func() { lend(errand); <-room })
		default:
			c.skipped.Add(1)
		}
	}
	all.Wait()
}

func (c *client) setUp(flood flood) error {
	id := c.insist("eth_chainId")
	if !id.found() {
		return fmt.Errorf("no gateway answers: %s", id.Error)
	}
	c.signer = types.LatestSignerForChainID(decode[*hexutil.Big](id.Result).ToInt())
	funder := newSender(must(crypto.HexToECDSA(devKey)))
	c.funder = funder
	funder.nonce = uint64(decode[hexutil.Uint64](c.insist("eth_getTransactionCount", funder.address, "pending").Result))
	c.insist("eth_getBalance", funder.address, "latest")

	var all []*sending
	deploy := func(code []byte) common.Address {
		address := crypto.CreateAddress(funder.address, funder.nonce)
		all = append(all, c.sign(funder, deed{data: code}))
		c.insist("weft_groupOf", address)
		return address
	}
	for range 16 {
		c.knots = append(c.knots, deploy(knot.Deploy()))
		c.tokens = append(c.tokens, deploy(token.Deploy(common.Address{}, [3]common.Address{})))
		c.stamps = append(c.stamps, deploy(stamp()))
	}
	c.mint, c.factory, c.furnace = deploy(mint.Deploy()), deploy(factory.Deploy()), deploy(furnace(flood.hashes))
	for range richCount {
		s := newSender(must(crypto.GenerateKey()))
		s.rich = true
		all = append(all, c.sign(funder, deed{to: &s.address, value: 1e15}))
		c.insist("weft_groupOf", s.address)
		c.wealthy = append(c.wealthy, s.address)
		c.rich <- s
	}
	var failed atomic.Bool
	each(len(all), 16, func(i int) {
		if !c.settle(all[i]) {
			failed.Store(true)
		}
	})
	if failed.Load() {
		return errors.New("the set-up's transactions did not all run")
	}
	return nil
}

// lend gives an errand a sender. One whose errand ends in doubt or refusal is never used again, so that its nonce stays
// open to a transaction that must not run.
func (c *client) lend(errand func(*sender) bool) {
	var s *sender
	select {
	case s = <-c.rich:
		if rand.N(3) == 0 {
			break
		}
		c.rich <- s
		s = nil
	default:
	}
	if s == nil {
		select {
		case s = <-c.poor:
		default:
			s = newSender(must(crypto.GenerateKey()))
		}
	}
	switch {
	case !errand(s):
	case s.rich:
		c.rich <- s
	default:
		c.poor <- s
	}
}

// sign uses up the sender's next nonce.
func (c *client) sign(s *sender, d deed) *sending {
	s.nonce++
	return c.signAs(c.signer, s, &types.DynamicFeeTx{Nonce: s.nonce - 1, To: d.to, Value: big.NewInt(d.value), Data: d.data, Gas: 3e6})
}

func (c *client) signAs(signer types.Signer, s *sender, fields *types.DynamicFeeTx) *sending {
	fields.ChainID = signer.ChainID()
	return c.keep(must(types.MustSignNewTx(s.key, signer, fields).MarshalBinary()), s.address, cmp.Or(s.via, c.recorder))
}

// keep adds a signed transaction to those that are asked about.
func (c *client) keep(raw []byte, from common.Address, via *recorder) *sending {
	t := &sending{raw: raw, hash: crypto.Keccak256Hash(raw), from: from, via: via, signed: c.now()}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.sendings = append(c.sendings, t)
	return t
}

// send is one submission, which the gateway may hold for so long.
func (c *client) send(gateway int, t *sending, hold time.Duration) *call {
	answer := t.via.askAt(gateway, hold+time.Second, sendSync, t.raw, hold.Milliseconds())
	if answer.saved() {
		t.saved.Store(true)
	}
	first := !t.done.Load()
	if c.note(t, answer); first && answer.found() && t.from != funderAddress && rand.N(echoEvery) == 0 {
		c.echoes.Go(func() { c.echo(t, answer) })
	}
	return answer
}

func (c *client) note(t *sending, answer *call) {
	if answer.found() {
		t.done.Store(true)
		r := decode[receipt](answer.Result)
		c.position.Store(uint64(r.Position))
		c.block.Store(uint64(r.BlockNumber))
		c.mu.Lock()
		defer c.mu.Unlock()
		for _, e := range r.Logs {
			if t.signed > c.lastLogs[e.Address].at {
				c.lastLogs[e.Address] = mark{t.signed, uint64(r.Position)}
			}
		}
	}
}

// settle sends until there is a receipt, or a refusal of what is not known to be saved.
// Told to try again, it usually does. The rest stay refused, and must never run.
func (c *client) settle(t *sending) bool {
	for pause := 20 * time.Millisecond; time.Now().Before(c.deadline); pause = min(2*pause, time.Second) {
		answer := c.send(rand.N(len(c.urls)), t, sendWait)
		if answer.retryable() && rand.N(4) > 0 {
			pause = max(pause, resendAfter)
		} else if answer.found() || answer.refused() && !t.saved.Load() {
			return answer.found()
		}
		time.Sleep(pause)
	}
	c.giveUp(t.hash)
	return false
}

// insist asks until something is found.
func (c *client) insist(method string, params ...any) *call {
	for {
		answer := c.ask(4*readWait, method, params...)
		if answer.found() {
			return answer
		}
		if time.Now().After(c.deadline) {
			c.giveUp([]any{method, params, answer.Error})
			return answer
		}
		time.Sleep(200 * time.Millisecond)
	}
}

func (c *client) giveUp(what any) {
	c.write(&call{Began: c.now(), Ended: c.now(), Method: gaveUp, Error: fmt.Sprint(what)})
}

func pick[T any](among []T) T { return among[rand.N(len(among))] }
