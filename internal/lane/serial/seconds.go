package serial

import (
	"sync/atomic"

	"weft.dev/weft/internal/attempt/cache"
	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/model/entry"
)

// seconds lets a call take the short path although its gateway's run has read an earlier second. Without that, a backlog would have
// all such calls predicted, and so would grow.
//
// The first call in each second may need more keys than the others, as when a pool adds to its price history. Behind that
// call, the old claims are right again. A prediction shows that by fitting the claims of an earlier second.
// Once it has been sent it speaks, in its own second, for the calls that have its shape and write the same fixed variables.
//
// It is a set of such calls and seconds, which push each other out. It is safe for concurrent use.
type seconds [1 << 12]atomic.Uint64

// variablesOf names an offer's shape and the fixed variables that it writes or, if it has failed, reads.
// It returns 0 if there are none, or if the offer has not read the time.
func variablesOf(o *Offer) (id uint64) {
	for i := 0; o.shape != 0 && o.Run.Time != 0 && i < len(o.Keys); i++ {
		if c := &o.Keys[i]; (c.Write || !o.Run.Succeeded) && cache.IsVariable(&c.Key) {
			id += quickHash(&c.Key, o.shape)
		}
	}
	return id
}

func (s *seconds) add(o *Offer, time uint64) {
	id := entry.Mix(o.variables, time)
	s[id%uint64(len(s))].Store(id)
}

func (s *seconds) has(o *Offer, time uint64) bool {
	id := entry.Mix(o.variables, time)
	return o.variables != 0 && s[id%uint64(len(s))].Load() == id
}

// suits reports whether the claims of the gateway's run are good for a block, as far as that run has read its own block.
func (l *Lane) suits(o *Offer, env *evm.Env) bool {
	return o.suitsNumber(env) && (o.suitsTime(env) || l.seconds.has(o, env.Time))
}

func (o *Offer) suitsNumber(env *evm.Env) bool { return o.Run.Block == 0 || o.Run.Block == env.Block }
func (o *Offer) suitsTime(env *evm.Env) bool   { return o.Run.Time == 0 || o.Run.Time == env.Time }

// isBehind reports whether the gateway's run has read of a block before the short path's, and its claims are not good for that. Any goroutine may call it.
func (l *Lane) isBehind(o *Offer) bool {
	block, time := l.shortBlock.Load(), l.shortTime.Load()
	return o.Run.Block != 0 && o.Run.Block < block || o.Run.Time != 0 && o.Run.Time < time && !l.seconds.has(o, time)
}

// publishBlock tells isBehind of the block that the short path's attempts would reach at the latest.
func (l *Lane) publishBlock() {
	if l.log.Heard && l.jobs > 0 {
		if env := l.latestBlock(); env.Block != l.shortBlock.Load() {
			l.shortBlock.Store(env.Block)
			l.shortTime.Store(env.Time)
		}
	}
}

func (l *Lane) latestBlock() evm.Env {
	return l.log.EnvAt(l.clock.Now() + l.chain.margin + leastLead/2)
}
