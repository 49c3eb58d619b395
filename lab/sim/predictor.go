package sim

import (
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/attempt/cache"
	"weft.dev/weft/internal/attempt/finish"
	"weft.dev/weft/internal/attempt/predict"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

// A predictor is a node that makes attempts: a gateway, or a lane node. Each has a cache and a lane.
type predictor struct {
	*node
	gateway *gateway // nil on a lane node
	lane    *lane

	cache   *cache.Cache
	codes   map[common.Hash][]byte
	head    protocol.Head
	fetches int // of witnesses, under way

}

func (w *world) newPredictor(name string) *predictor {
	p := new(predictor)
	p.node = w.newNode(name, p)
	p.connects = true
	w.predictors = append(w.predictors, p)
	return p
}

func (w *world) predictorNamed(name string) *predictor {
	for _, p := range w.predictors {
		if p.name == name {
			return p
		}
	}
	return nil
}

func (p *predictor) boot() {
	*p = predictor{node: p.node, gateway: p.gateway, codes: map[common.Hash][]byte{}}
	p.cache = cache.New(p.w.rand.Uint64(), codes{p})
	p.lane = newLane(p)
	if p.gateway != nil {
		p.gateway.begin()
	}
	p.spawn(p.followUpdates)
}

func (p *predictor) halt() {
	p.lane.addMarks()
	if p.gateway != nil {
		p.gateway.addMarks()
	}
}

// codes is a node's cache.Codes.
type codes struct{ *predictor }

// Get suspends some runs as they call a contract, so that the node's loops step between their reads.
func (c codes) Get(hash common.Hash) ([]byte, bool) {
	if c.w.running != nil && c.w.chance(0.2) {
		c.sleep(ms / 5)
	}
	code, ok := c.codes[hash]
	return code, ok
}

func (c codes) Add(hash common.Hash, code []byte) (evicted bool) {
	c.codes[hash] = code
	return false
}

// followUpdates loses some pages, and gives a wrong value now and then. No answer may depend on them.
func (p *predictor) followUpdates() {
	w := p.w
	if len(w.history.submissions) > 0 && w.chance(0.5) { // a node that has restarted then knows nothing of the recent log
		p.sleep(w.between(0, 300*ms))
	}
	for after := uint64(0); ; p.sleep(w.between(0, 2*ms)) {
		request := &protocol.UpdatesRequest{Seed: p.cache.Seed, After: after}
		page, _ := askLeader(p.node, func(s *sequencer, reply func(*protocol.UpdatesReply, status)) { s.updates(request, reply) })
		after = page.Seq
		if len(page.Updates) == 0 || w.chance(w.weather.errors) {
			continue
		}
		var updates []byte
		for u := range entry.Updates(page.Updates) {
			if u.News == entry.Written && w.chance(w.mispredictions) {
				w.mark("fault: an update has a wrong value", p)
				u.Value[len(u.Value)-1]++
			}
			updates = u.Append(updates)
		}
		p.cache.Hear(updates)
		p.lane.hear(updates)
		if g := p.gateway; g != nil {
			g.hear(updates)
		}
	}
}

// mispredict now and then spoils what a run has read from a slot, or what it has written there. The run's claims stay as they are.
func (p *predictor) mispredict(run *predict.Run) {
	w := p.w
	if run == nil || len(run.Result.Accesses) == 0 || !w.chance(w.mispredictions) {
		return
	}
	accesses := run.Result.Accesses
	first := w.rand.IntN(len(accesses))
	for i := range accesses {
		a := &accesses[(first+i)%len(accesses)]
		if a.Key.Kind != entry.Storage || !predict.Writes(a) {
			continue
		}
		value := pick(w, []*common.Hash{&a.Before, &a.After, &a.After})
		value[31] ^= 1
		if !predict.Writes(a) {
			value[31] ^= 2
		}
		w.mark("fault: a prediction has a wrong value", p)
		return
	}
}

// spoilInput now and then changes the predicted value of a slot that an attempt writes, on its way to the finisher.
// By then the attempt's maker has compared its prediction with the witnesses, and can't mend it.
func (p *predictor) spoilInput(a *finish.Attempt) {
	p.w.spoilOrder(a)
	for i := range a.Inputs {
		if c := &a.Claims[i]; c.Kind == entry.Storage && c.Write && p.w.chance(p.w.mispredictions/float64(len(a.Inputs))) {
			a.Inputs = slices.Clone(a.Inputs)
			a.Inputs[i][31] ^= 1
			p.w.mark("fault: a predicted input reaches the finisher wrong", p)
		}
	}
}

// timeOf returns how long a predictor's core takes for a run of so much gas.
func (w *world) timeOf(gas uint64) time.Duration {
	took := runTime + time.Duration(gas)*w.gasTime
	w.longestRun = max(w.longestRun, took)
	return w.between(took*3/4, took*5/4)
}
