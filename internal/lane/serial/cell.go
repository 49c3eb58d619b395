package serial

import (
	"slices"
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
)

// A cell is all that the lane knows of one key. Together they are its private map.
//
// It has two values: base, which the log has given it, and value, which it will have once the whole chain has run.
// A prediction reads value. When base proves to be other than the chain assumed, repair works value out again.
type cell struct {
	key entry.Key
	tag uint64

	value common.Hash // at the end of the chain: last's prediction, or else base
	last  *attempt    // the last attempt in the chain that writes it
	users int32       // the attempts in the chain that claim it
	mark  mark
	// reserved means that only the job that has the reservation may add a write of it to the chain.
	reserved bool
	locked   bool // likewise, for the job that has the heavy hold

	witnessed bool
	site      cache.Site // where base was guessed, until the witness has come
	witness   entry.Witness
	// voucher is the gateway whose offer had the witness, or nil if that came from a host. Every attempt that uses the witness names it to the leader.
	voucher *gateway
	// doubted means that the leader may not take that gateway's word, so that any other witness is better.
	doubted bool

	// base is its value as of baseAt, by the newest witness, update or final outcome. If baseAt is 0 it may be a guess.
	baseAt entry.Position
	base   common.Hash
}

func newCell(k *entry.Key, tag uint64, known cache.Known, guesser *predict.Runner) *cell {
	c := &cell{key: *k, tag: tag, base: known.Value, baseAt: known.ValueAt, witness: known.Witness, witnessed: known.Witnessed}
	if !known.Witnessed && guesser != nil {
		copied := known // so that the other stays on the stack
		if c.base, c.site = guesser.Guess(&c.key, &copied); c.base != known.Value {
			c.baseAt = 0
		}
	}
	c.value = c.base
	return c
}

// findCells looks up those of an offer's keys.
func (t *table) findCells(o *Offer) {
	o.generation, o.cells = t.generation.Load(), make([]*cell, len(o.Keys))
	for i := range o.Keys {
		o.cells[i] = t.cellOf(&o.Keys[i].Key, nil)
	}
	o.senderCell = t.cellOf(new(protocol.SenderKey(o.Sender)), nil)
}

// renewCells looks them up again if they may have been dropped.
func (t *table) renewCells(o *Offer) {
	if o.generation != t.generation.Load() {
		t.findCells(o)
	}
}

// absorb takes the witnesses of an offer. Its cells are then good until the step ends.
func (l *Lane) absorb(j *job) {
	o := j.Offer
	l.table.renewCells(o)
	for i, c := range o.cells {
		claim := &o.Keys[i]
		if claim.AsOf == entry.Forever && c.witness.AsOf != entry.Forever {
			l.fetcher.WantCode(protocol.CodeRef{Address: claim.Address, Hash: claim.Value})
		}
		l.takeWitness(c, claim.Witness, j.gateway)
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
}

// vouchers returns the gateways on whose word an attempt rests: for its signature, and for its witnesses.
func (a *attempt) vouchers() []string {
	names := []string{a.job.gateway.name}
	for i := range a.uses {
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
			if c.doubted = true; c.baseAt == c.witness.AsOf {
				c.baseAt = 0
			}
		}
	}
}

// learn takes a key's value as of a position, unless the cell has one that is as new.
func (l *Lane) learn(c *cell, value common.Hash, asOf entry.Position) {
	if asOf > c.baseAt {
		l.setBase(c, value, asOf)
	}
}

func (l *Lane) setBase(c *cell, value common.Hash, asOf entry.Position) {
	overtaken := c.last != nil && c.last.isBefore(asOf) && c.value != value
	l.chain.wrong = l.chain.wrong || c.users > 0 && (value != c.base || overtaken)
	c.base, c.baseAt = value, asOf
	if c.last == nil {
		c.value = value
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
		l.table.keep(s.cell)
	}
	for _, c := range slices.Concat(l.reserved.cells, l.heavy.cells) {
		l.table.keep(c)
	}
	l.table.rotate()
	l.rotatedAt = now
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
	for u := range entry.Updates(page) {
		if u.News != entry.Written {
			continue
		}
		if c := l.table.find(u.Tag); c != nil {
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
