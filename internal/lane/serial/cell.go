package serial

import (
	"encoding/binary"
	"slices"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/attempt/cache"
	"weft.dev/weft/internal/attempt/predict"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

const (
	// A cell is kept for at least cellLife after it was last used. By then the cache has heard of the lane's own writes.
	cellLife = time.Second
	// With more than mostYoungCells, they are dropped sooner.
	mostYoungCells = 1 << 18
	// An offer has about so many witnesses that the lane lacks.
	usualNews = 6
)

// A cell is all that the lane knows of one key. Together they are its private map.
//
// It has two values: base, which the log has given it, and value, which it will have once the whole chain has run.
// Its uses lead from the one to the other.
//
// Its fields are grouped by who uses them, so that the cores share few lines of memory.
type cell struct {
	key entry.Key
	tag uint64

	// Workers read only the atomic fields. value is what after(lastUse) returns, and so is last.
	value sharedHash
	// heat counts the offers that would write it, and halves in each generation of the table. The table's lock guards both.
	heat, heatGeneration uint32
	// witnessAsOf is witness.AsOf, or 0 if any witness is welcome. With that, Decode leaves out those that the loop need not see.
	witnessAsOf atomic.Uint64
	// claimedAt is the last entry that was heard to claim a write of it. Sift sets it.
	claimedAt atomic.Uint64
	// isPredicted is set before value stops being base, and cleared after it is again.
	isPredicted atomic.Bool
	// isLocked means that only the job that has the heavy hold may add a write of it to the chain. See locks.
	isLocked atomic.Bool

	last              *attempt
	firstUse, lastUse *use
	cursor            *use   // that of the attempt which is being run again, if it has one
	train             *train // the last that was expected to write it
	// baseAt is the position as of which it has base, by the newest witness, update or final outcome. If that is 0, base may be a guess.
	baseAt entry.Position
	// voucher is the gateway whose offer had the witness, or nil if that came from a host. Every attempt that uses the witness names it to the leader.
	voucher   *gateway
	site      cache.Site // where base was guessed, until the witness has come
	witnessed bool
	// doubted means that the leader may not take that gateway's word, so that any other witness is better.
	doubted bool
	// reserved means that only the job that has the reservation may add a write of it to the chain.
	reserved bool

	witness entry.Witness
	base    common.Hash
}

// isCode reports whether the cell is that of code which exists, and so can't change.
func (c *cell) isCode() bool { return c.baseAt == entry.Forever }

// A sharedHash is written by the loop while workers read it. A worker may get parts of two values. Its run then does not stand.
type sharedHash [common.HashLength / 8]atomic.Uint64

func (s *sharedHash) load() (h common.Hash) {
	for i := range s {
		binary.LittleEndian.PutUint64(h[8*i:], s[i].Load())
	}
	return h
}

func (s *sharedHash) store(h *common.Hash) {
	for i := range s {
		if word := binary.LittleEndian.Uint64(h[8*i:]); word != s[i].Load() {
			s[i].Store(word)
		}
	}
}

func newCell(k *entry.Key, tag uint64, known cache.Known, guesser *predict.Runner) *cell {
	c := &cell{key: *k, tag: tag, base: known.Value, baseAt: known.ValueAt, witness: known.Witness, witnessed: known.Witnessed}
	if !known.Witnessed && guesser != nil {
		copied := known // so that the other stays on the stack
		if c.base, c.site = guesser.Guess(&c.key, &copied); c.base != known.Value {
			c.baseAt = 0
		}
	}
	c.value.store(&c.base)
	c.claimedAt.Store(uint64(known.Writer))
	c.witnessAsOf.Store(uint64(c.witness.AsOf))
	return c
}

// findCells looks up those of an offer's keys, and which is the hottest.
func (t *table) findCells(o *Offer) {
	var most, mostLoose uint32
	var hottestLoose *cell // of those that it writes
	o.generation = t.generation.Load()
	sender := protocol.SenderKey(o.Sender)
	o.senderCell, most = t.offered(&sender, true)
	o.senderTag = o.senderCell.tag
	o.hottest = o.senderCell
	n := len(o.Keys)
	all := make([]*cell, 3*n)
	o.cells, o.watched, o.written, o.news = all[:n:n], all[n:n:2*n], all[2*n:2*n], make([]offeredWitness, 0, min(n, usualNews))
	for i := range o.Keys {
		c, heat := t.offered(&o.Keys[i].Key, o.Keys[i].Write)
		if o.cells[i] = c; o.Keys[i].AsOf != entry.Forever && !t.steering.isLoose(c.key.Address) {
			if o.watched = append(o.watched, c); heat > most {
				o.hottest, most = c, heat
			}
			if o.Keys[i].Write {
				o.written = append(o.written, c)
			}
		} else if o.Keys[i].Write && heat > mostLoose {
			hottestLoose, mostLoose = c, heat
		}
		if has := entry.Position(c.witnessAsOf.Load()); has == 0 || o.Keys[i].AsOf > has {
			o.news = append(o.news, offeredWitness{c, o.Keys[i].Witness})
		}
	}
	// Several workers could predict one loose key's writers faster than they can be finished. The excess would then wait in the log, where clients don't take turns.
	if o.isSteady && mostLoose > most {
		o.hottest, o.written = hottestLoose, append(o.written, hottestLoose)
	}
}

// renewCells looks them up again if they may have been dropped, or soon may be. Just
// after a rotation they have a generation left, and the loop would stall if it renewed the whole queue.
func (l *Lane) renewCells(o *Offer) {
	age := l.table.generation.Load() - o.generation
	if age > 1 || age == 1 && l.clock.Now()-l.rotatedAt > cellLife/8 {
		l.table.findCells(o)
	}
}

// absorb readies a job for a run, and takes the witnesses of its offer. Its cells are then good until the step ends.
func (l *Lane) absorb(j *job) {
	o := j.Offer
	l.renewCells(o)
	l.expectStamp(j)
	if j.wasPredicted {
		return
	}
	for i := range o.news {
		c, w := o.news[i].cell, &o.news[i].Witness
		if w.AsOf == entry.Forever && c.witness.AsOf != entry.Forever {
			l.fetcher.WantCode(protocol.CodeRef{Address: c.key.Address, Hash: w.Value})
		}
		l.takeWitness(c, *w, j.gateway)
	}
	for _, newer := range o.Newer {
		l.learn(o.cells[newer.Key], newer.Value, newer.AsOf)
	}
}

func (l *Lane) witnessArrived(k *entry.Key, tag uint64, w entry.Witness) {
	if c := l.table.find(tag); c != nil && c.key == *k {
		l.takeWitness(c, w, nil)
	}
}

func (l *Lane) takeWitness(c *cell, w entry.Witness, voucher *gateway) {
	if c.witnessed && !c.doubted && w.AsOf <= c.witness.AsOf {
		return
	}
	if c.site != 0 {
		l.config.Cache.Train(c.site, w.Value)
	}
	c.witness, c.witnessed, c.site = w, true, 0
	c.voucher, c.doubted = voucher, false
	if w.AsOf >= c.baseAt {
		l.setBase(c, w.Value, w.AsOf)
	}
	c.witnessAsOf.Store(uint64(w.AsOf))
}

// vouchers returns the gateways on whose word an attempt rests: for its signature, and for its witnesses.
func (a *attempt) vouchers() []string {
	names := a.job.gateway.alone[:]
	for i := range a.uses {
		if a.uses[i].isOffered {
			continue
		}
		if g := a.uses[i].cell.voucher; g != nil && !slices.Contains(names, g.name) {
			names = append(names, g.name)
		}
	}
	return names
}

// doubtWitnesses has those of an attempt's that came from gateways replaced. The leader has rejected it, perhaps because one of them has been removed.
func (a *attempt) doubtWitnesses() {
	for i := range a.uses {
		if c := a.uses[i].cell; c.voucher != nil {
			c.witnessAsOf.Store(0)
			if c.doubted = true; c.baseAt == c.witness.AsOf {
				c.baseAt = c.lastPassed()
			}
		}
	}
}

// lastPassed returns the position of the last use that is passed, or 0. baseAt must not go back beyond
// that: such uses have missed the changes since, and would bear on the others again (bug 380).
func (c *cell) lastPassed() (last entry.Position) {
	for u := c.firstUse; u != nil; u = u.next {
		if u.isPassed() {
			last = max(last, u.attempt.position)
		}
	}
	return last
}

// learn takes a key's value as of a position, unless the cell has one that is as new.
func (l *Lane) learn(c *cell, value common.Hash, asOf entry.Position) {
	if asOf > c.baseAt {
		l.setBase(c, value, asOf)
	}
}

func (l *Lane) setBase(c *cell, value common.Hash, asOf entry.Position) {
	isSame := value == c.base && c.last == nil
	c.base, c.baseAt = value, asOf
	if asOf != entry.Forever {
		l.chain.newestBase = max(l.chain.newestBase, asOf)
	}
	if !isSame {
		l.chain.passOn(c, nil)
	}
}

// sweepCells drops those that have not been used lately.
func (l *Lane) sweepCells() {
	now := l.clock.Now()
	young := l.table.noteUse()
	if now-l.rotatedAt < cellLife && young < mostYoungCells {
		return
	}
	for a := range l.chain.all() {
		for i := range a.uses {
			l.table.keep(a.uses[i].cell)
		}
	}
	for _, s := range l.senders.byTag {
		if s.cell != nil {
			l.table.keep(s.cell)
		}
	}
	for _, c := range slices.Concat(l.reserved.cells, l.heavy.locks.all()) {
		l.table.keep(c)
	}
	l.table.rotate()
	l.rotatedAt = now
}

// positions is a set that forgets each position once the log has grown by about its length. It is safe for concurrent use.
type positions [1 << 13]atomic.Uint64

func (s *positions) add(p entry.Position) { s[uint64(p)%uint64(len(s))].Store(uint64(p)) }
func (s *positions) has(p entry.Position) bool {
	return s[uint64(p)%uint64(len(s))].Load() == uint64(p)
}

// An Update is one of the sequencers', of a key that the lane has.
type Update struct {
	cell     *cell
	value    common.Hash
	position entry.Position
}

// Sift returns those of a page of updates that the lane has to Hear. The cache must have had the page. Any goroutine may call it.
func (l *Lane) Sift(page []byte) (updates []Update) {
	if !l.table.inUse.Load() { // as a gateway's standby usually is
		return nil
	}
	var written entry.Update
	for u := range entry.Updates(page) {
		switch isOwn := l.ownEnds.has(u.Position); {
		case isOwn && u.News == entry.Ordered: // the write before is its sender's nonce, which may have had no cell yet
			u = written
		case isOwn:
			written = u
			continue
		case u.News != entry.Written && u.News != entry.Claimed:
			continue
		}
		if c := l.table.find(u.Tag); c != nil && u.News == entry.Claimed {
			c.claimedAt.Store(uint64(u.Position))
		} else if c != nil && u.News == entry.Written {
			updates = append(updates, Update{c, u.Value, u.Position})
		}
	}
	return updates
}

// Hear takes updates.
func (l *Lane) Hear(updates []Update) {
	for _, u := range updates {
		l.learn(u.cell, u.value, u.position)
		if s := l.senders.byTag[u.cell.tag]; s != nil {
			l.advanceSender(s, protocol.NonceOf(u.value))
		}
	}
}
