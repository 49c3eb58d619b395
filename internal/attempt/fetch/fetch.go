// Package fetch fills a node's cache from the hosts: with witnesses, code, and pages of slots to guess from.
// It also notices which groups do not answer.
//
// A Fetcher is a step function. Its driver calls Flush after each step, and again no later than the time that it returns.
package fetch

import (
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/attempt/cache"
	"weft.dev/weft/internal/attempt/predict"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/limits"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/step"
)

const (
	// The node's table of health is asked about the group of a fetch that is watchAfter old, and again every watchEvery.
	watchAfter = 25 * time.Millisecond
	watchEvery = watchAfter / 2
	// A group that leaves a fetch unanswered for suspectAfter is taken to be down, whatever else than witnesses it answers.
	suspectAfter = 250 * time.Millisecond
	// While it gives other witnesses it is only slow, and a fetcher that WaitsForSlow waits again, up to mostWaits times.
	mostWaits = 6
	deafAfter = 600 * time.Millisecond
	// After hungAfter more, other groups are asked to recompute its entries. A group that is only busy would gain nothing from that.
	hungAfter = 500 * time.Millisecond
	// CheckAfter is how long an outcome may take before its groups are checked on. One that answers only pings would otherwise go unnoticed.
	CheckAfter = suspectAfter
	// Code is late once it has been asked for so long.
	codeLateAfter = time.Second
	// retryAfter is the pause after a fetch that has failed.
	retryAfter = 5 * time.Millisecond
	// retryCodeAfter is the same for code.
	retryCodeAfter = 25 * time.Millisecond
)

// Hosts are those of the whole network. No method blocks or calls back before it returns.
type Hosts interface {
	GroupOf(common.Address) entry.Group
	// Witness keeps trying the group's hosts. An error means that a key has moved. A prompt fetch should not make a host wait, so it may travel with others.
	Witness(group entry.Group, wants []protocol.Want, prompt bool, done func(*protocol.WitnessReply, error))
	// Code adds a contract's code to the cache, unless its group is down and no relay has it.
	Code(code protocol.CodeRef, done func(error))
	// Slots tries only once. What it returns is only guessed from, and may be anything but code under another's hash.
	Slots(group entry.Group, request *protocol.SlotsRequest, done func(*protocol.SlotsReply, error))
	// IsDown is what the table of health says of a group that is being waited for.
	IsDown(entry.Group) bool
	// Overdue has the whole node do without a group that has long given no witness, until answered is called. It may still answer pings.
	Overdue(entry.Group) (answered func())
}

// A Fetcher is not safe for concurrent use.
type Fetcher struct {
	// OnWitness, if set, is told of each witness as it arrives.
	OnWitness func(k *entry.Key, tag uint64, w entry.Witness)
	// OnReturn, if set, is told when a suspected group answers again.
	OnReturn func(entry.Group)
	// WaitsForSlow is for a caller whose other work does not wait behind a fetch.
	WaitsForSlow bool
	// Pages counts those that have been loaded.
	Pages uint64

	clock *step.Clock
	log   *predict.Log
	cache *cache.Cache
	hosts Hosts

	groups    []*group
	wanted    []*group // those with a fetch to send
	suspected int
	// deafSince is 0 unless a fetch has been given up on since the last witness came.
	deafSince, witnessedAt time.Duration
	keys                   map[uint64]asked // by tag: those that are being fetched, and prompt
	code                   map[common.Hash]*Fetch
	sent                   step.FIFO[*Fetch] // not yet answered or given up on, oldest first, or not yet seen to be
	watchAt                time.Duration     // when the late ones are next looked at
	loads                  loads

	// The clock stands still during a step, and a lane's step may take as long as a slow run. That must not pass for a group's silence.
	// So a fetch is timed from the step after the one that sent it, and only up to the step before: later answers may not have been heard yet.
	sending, leaving []*Fetch // sent in this step, and in the last
	flushedAt        time.Duration
}

// asked is a key's place in a fetch.
type asked struct {
	fetch *Fetch
	index int
}

type group struct {
	id entry.Group
	// A fetch that asks for a very recent position may have to wait for an entry. So it travels apart, and casts no suspicion.
	prompt, patient *Fetch
	unanswered      int // prompt fetches that have been given up on. It is suspected while there are any
	suspectedAt     time.Duration
	witnessedAt     time.Duration
	endOverdue      func()         // from Hosts.Overdue; nil unless it is suspected
	reached         entry.Position // by its newest witness
	address         common.Address // the last that it was asked about
}

func (g *group) isSuspected() bool { return g.unanswered > 0 }

// A Fetch is one question to a group.
type Fetch struct {
	// Over is set once it has been answered, has failed, or has made its group suspected.
	Over bool

	group   *group
	wants   []protocol.Want
	tags    []uint64 // of the wants
	prompt  bool
	sentAt  time.Duration // or when the present wait for it began
	waits   int           // that have run out
	waiters []*waiter
	timed   *Fetch // of code: see WantCodeSoon
}

// newFetch makes one allocation for a fetch of a few keys, as most are.
func newFetch(g *group, prompt bool) *Fetch {
	f := new(struct {
		Fetch
		fewWants   [4]protocol.Want
		fewTags    [4]uint64
		fewWaiters [2]*waiter
	})
	f.Fetch = Fetch{group: g, prompt: prompt, wants: f.fewWants[:0], tags: f.fewTags[:0], waiters: f.fewWaiters[:0]}
	return &f.Fetch
}

type waiter struct {
	open int
	then func()
}

// New returns a fetcher with nothing to do.
func New(clock *step.Clock, log *predict.Log, c *cache.Cache, hosts Hosts) *Fetcher {
	f := &Fetcher{clock: clock, log: log, cache: c, hosts: hosts, keys: map[uint64]asked{}, code: map[common.Hash]*Fetch{}}
	f.loads.byAddress, f.loads.queued = map[common.Address]*contract{}, map[uint64]int{}
	return f
}

func (f *Fetcher) groupOf(address common.Address) *group {
	id := f.hosts.GroupOf(address)
	for int(id) >= len(f.groups) {
		f.groups = append(f.groups, &group{id: entry.Group(len(f.groups))})
	}
	return f.groups[id]
}

// Suspects reports whether any group is suspected to be down.
func (f *Fetcher) Suspects() bool { return f.suspected > 0 }

// HearsNoHost reports whether no witness at all has come for deafAfter, although some were asked for.
func (f *Fetcher) HearsNoHost() bool {
	return f.deafSince != 0 && f.clock.Now()-f.deafSince >= deafAfter
}

// IsSuspected reports whether a group is suspected to be down.
func (f *Fetcher) IsSuspected(g entry.Group) bool {
	return int(g) < len(f.groups) && f.groups[g].isSuspected()
}

// Absent returns an address's group, if that is suspected to be down.
func (f *Fetcher) Absent(address common.Address) (entry.Group, bool) {
	if f.suspected == 0 {
		return 0, false
	}
	g := f.groupOf(address)
	return g.id, g.isSuspected()
}

// IsOverdue reports whether an address's group has been slow to answer a fetch that is still open.
func (f *Fetcher) IsOverdue(address common.Address) bool {
	g, due := f.groupOf(address), f.clock.Now()-f.log.Overdue()
	for _, fetch := range f.sent.All() {
		if fetch.sentAt > due {
			break
		}
		if fetch.group == g && fetch.prompt && !fetch.Over {
			return true
		}
	}
	return g.isSuspected()
}

// Want has a key's witness fetched, unless that is under way. The witness is no older than after.
func (f *Fetcher) Want(k *entry.Key, after entry.Position) *Fetch {
	prompt, tag := after <= f.log.Recent, f.cache.Tag(k)
	if a := f.keys[tag]; prompt && a.fetch != nil && !a.fetch.Over && a.fetch.wants[a.index].Key == *k {
		return a.fetch
	}
	g := f.groupOf(k.Address)
	g.address = k.Address
	if g.prompt == nil && g.patient == nil {
		f.wanted = append(f.wanted, g)
	}
	next := &g.patient
	if prompt {
		next = &g.prompt
	}
	if *next == nil {
		*next = newFetch(g, prompt)
	}
	fetch := *next
	fetch.wants = append(fetch.wants, protocol.Want{Key: *k, After: max(after, f.log.Recent)})
	fetch.tags = append(fetch.tags, tag)
	if prompt {
		f.keys[tag] = asked{fetch, len(fetch.tags) - 1}
	}
	if len(fetch.wants) == limits.Claims {
		f.send(fetch)
		*next = nil
	}
	return fetch
}

// WantProgress has the address's group asked for a witness, unless it has given one that is as new as after. It returns nil if so.
func (f *Fetcher) WantProgress(address common.Address, after entry.Position) *Fetch {
	if f.groupOf(address).reached >= after {
		return nil
	}
	return f.Want(&entry.Key{Address: address, Kind: entry.Nonce}, after)
}

// CheckOn asks for a witness only to see whether the address's group gives one. It returns nil if that is suspected already.
func (f *Fetcher) CheckOn(address common.Address) *Fetch {
	if _, suspected := f.Absent(address); suspected {
		return nil
	}
	return f.Want(&entry.Key{Address: address, Kind: entry.Nonce}, 0)
}

// Await calls then once all the fetches are over. There must be one that is not. Those that are repeated count once.
func (f *Fetcher) Await(fetches []*Fetch, then func()) {
	w := &waiter{then: then}
	for _, fetch := range fetches {
		if n := len(fetch.waiters); !fetch.Over && (n == 0 || fetch.waiters[n-1] != w) {
			fetch.waiters = append(fetch.waiters, w)
			w.open++
		}
	}
}

func (fetch *Fetch) end() {
	waiters := fetch.waiters
	fetch.Over, fetch.waiters = true, nil
	for _, w := range waiters {
		w.open--
		if w.open == 0 {
			w.then()
		}
	}
	clear(waiters)
}

// Flush sends the questions that have gathered, and returns when the next step is due.
func (f *Fetcher) Flush() time.Duration {
	now := f.clock.Now()
	for _, fetch := range f.leaving {
		fetch.sentAt = now
		f.sent.Push(fetch)
	}
	due := min(f.flushLoads(), f.watch())
	for _, g := range f.wanted {
		for _, fetch := range [...]*Fetch{g.prompt, g.patient} {
			if fetch != nil {
				f.send(fetch)
			}
		}
		g.prompt, g.patient = nil, nil
	}
	clear(f.leaving)
	f.wanted, f.sending, f.leaving, f.flushedAt = f.wanted[:0], f.leaving[:0], f.sending, now
	if len(f.leaving) > 0 {
		return now
	}
	return due
}

func (f *Fetcher) send(fetch *Fetch) {
	f.sending = append(f.sending, fetch)
	f.hosts.Witness(fetch.group.id, fetch.wants, fetch.prompt, func(reply *protocol.WitnessReply, err error) {
		if err != nil {
			f.clock.After(retryAfter, func() { f.answered(fetch, nil) })
		} else {
			f.answered(fetch, reply.Witnesses)
		}
	})
}

// watch gives up on the fetches that have taken too long, or whose groups are down. It returns when to look again.
func (f *Fetcher) watch() time.Duration {
	now := f.clock.Now()
	if now >= f.watchAt {
		f.watchAt = now + watchEvery
		for i := 0; i < f.sent.Len() && now-f.sent.All()[i].sentAt >= watchAfter; i++ { // to give one up may send others
			if fetch := f.sent.All()[i]; !fetch.Over && f.hosts.IsDown(fetch.group.id) {
				f.giveUp(fetch)
			}
		}
	}
	for f.sent.Len() > 0 {
		fetch := f.sent.Peek()
		if due := fetch.sentAt + suspectAfter; !fetch.Over && due > f.flushedAt {
			return max(min(due, max(f.watchAt, fetch.sentAt+watchAfter)), now)
		}
		f.sent.Pop()
		isOnlySlow := f.WaitsForSlow && fetch.prompt && fetch.group.witnessedAt > fetch.sentAt
		switch fetch.waits++; {
		case fetch.Over:
		case isOnlySlow && fetch.waits < mostWaits:
			fetch.sentAt = now
			f.sent.Push(fetch)
		default:
			f.giveUp(fetch)
		}
	}
	return step.Never
}

// giveUp ends the wait for a fetch. Its request stays open, and its answer shows that the group is back.
func (f *Fetcher) giveUp(fetch *Fetch) {
	if fetch.prompt && f.deafSince == 0 {
		f.deafSince = max(fetch.sentAt, f.witnessedAt)
	}
	switch g := fetch.group; {
	case !fetch.prompt: // ask something that needs no entry
		f.CheckOn(fetch.wants[0].Key.Address)
	case g.isSuspected():
		g.unanswered++
	default:
		since := f.clock.Now()
		g.unanswered, g.suspectedAt = 1, since
		f.suspected++
		f.clock.After(hungAfter, func() { f.reportHung(g, since) })
	}
	fetch.end()
}

func (f *Fetcher) reportHung(g *group, since time.Duration) {
	if g.isSuspected() && g.suspectedAt == since {
		g.endOverdue = f.hosts.Overdue(g.id)
	}
}

func (f *Fetcher) answered(fetch *Fetch, witnesses []entry.Witness) {
	if witnesses != nil {
		f.deafSince, f.witnessedAt, fetch.group.witnessedAt = 0, f.clock.Now(), f.clock.Now()
	}
	for i := range fetch.wants {
		k, tag := &fetch.wants[i].Key, fetch.tags[i]
		if f.keys[tag].fetch == fetch {
			delete(f.keys, tag)
		}
		if witnesses != nil {
			f.witness(k, tag, witnesses[i])
			if asOf := witnesses[i].AsOf; asOf != entry.Forever {
				fetch.group.reached = max(fetch.group.reached, asOf)
			}
		}
	}
	if g := fetch.group; fetch.Over && fetch.prompt {
		g.unanswered--
		if !g.isSuspected() {
			f.suspected--
			if g.endOverdue != nil {
				g.endOverdue()
				g.endOverdue = nil
			}
			if f.OnReturn != nil {
				f.OnReturn(g.id)
			}
		}
	}
	fetch.end()
}

func (f *Fetcher) witness(k *entry.Key, tag uint64, w entry.Witness) {
	if k.Kind == entry.Code && entry.IsCodeHash(w.Value) {
		w.AsOf = entry.Forever
		f.WantCode(protocol.CodeRef{Address: k.Address, Hash: w.Value})
	}
	f.cache.Witness(k, tag, w)
	if f.OnWitness != nil {
		f.OnWitness(k, tag, w)
	}
}

// WantCode has code fetched, unless that is under way. It returns nil if the cache has it.
func (f *Fetcher) WantCode(code protocol.CodeRef) *Fetch {
	if fetch := f.code[code.Hash]; fetch != nil {
		return fetch
	}
	if _, ok := f.cache.Codes.Get(code.Hash); ok {
		return nil
	}
	fetch := new(Fetch)
	f.code[code.Hash] = fetch
	end := func() {
		delete(f.code, code.Hash)
		fetch.end()
	}
	f.hosts.Code(code, func(err error) {
		if err == nil {
			f.afterLoad(code.Address, end)
			return
		}
		f.CheckOn(code.Address)
		f.clock.After(retryCodeAfter, end)
	})
	return fetch
}

// WantCodeSoon is WantCode for a caller that has another way. The fetch that it returns is also over once the code is late. From then on it returns nil and true.
func (f *Fetcher) WantCodeSoon(code protocol.CodeRef) (_ *Fetch, isLate bool) {
	fetch := f.WantCode(code)
	if fetch == nil {
		return nil, false
	}
	if fetch.timed == nil {
		fetch.timed = new(Fetch)
		f.Await([]*Fetch{fetch}, fetch.timed.end)
		f.clock.After(codeLateAfter, fetch.timed.end)
	}
	if fetch.timed.Over {
		return nil, true
	}
	return fetch.timed, false
}
