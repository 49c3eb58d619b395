package remote

import (
	"context"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/attempt/agreement"
	"weft.dev/weft/internal/attempt/rerun"
	"weft.dev/weft/internal/evm/execute"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/limits"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/rpc"
)

// refereePatience is how long an answer that needs no work may take.
const refereePatience = 50 * time.Millisecond

// A Referee has other nodes run an entry that this node has run, until two runs on different machines agree.
// It drives an agreement.Panel for a host or a history node, whose inputs are all agreed already.
// It objects to each node whose run is outvoted, this one included. It is safe for concurrent use.
type Referee struct {
	world *World
	panel *agreement.Panel
	start func() // few nodes ever need the loop

	mu      sync.Mutex
	rosters rosters // for IsApart
}

// A Run is one run of an entry.
type Run struct {
	Work    entry.Work
	Outcome *entry.Outcome // whole
	// IsOld means that forerunners can't have the entry any more.
	IsOld bool
	// Code finds what another node lacks. It may block.
	Code execute.Library
}

// A Ruling is an outcome, and two nodes whose runs gave it. It has the Run's own pointer if that was right.
type Ruling struct {
	Outcome *entry.Outcome
	By      [2]string
	// IsOfTwoMachines is false if two processes had to do.
	IsOfTwoMachines bool
}

type referral struct {
	Run
	done func(Ruling)
}

// NewReferee returns one that works until the context ends.
func NewReferee(ctx context.Context, env *node.Env) *Referee {
	r := &Referee{world: New(ctx, env, nil), rosters: rosters{env: env}}
	r.panel = agreement.New(&r.world.Clock, refereeWorld{r.world}, refereeCaller{r}, uint64(entry.NodeIDOf(env.Self.Name)))
	r.start = sync.OnceFunc(func() { go r.world.Run(ctx, r.panel.Flush) })
	return r
}

// Refer does not block. It calls done on another goroutine, unless it is withdrawn first or the referee has stopped.
func (r *Referee) Refer(run Run, done func(Ruling)) (withdraw func()) {
	r.start()
	c := &agreement.Case{Position: run.Work.Entry.Position, Gas: rerun.MostGas(run.Work.Entry), Owner: &referral{run, done}}
	r.world.Post(func() {
		self := r.panel.Roster().Self
		if !run.IsOld {
			r.panel.Open(c)
		}
		r.panel.Begin(c, agreement.Run{By: self, Sum: new(entry.Summer).Sum(&run.Work, run.Outcome), Outcome: run.Outcome})
	})
	return func() { r.world.Post(c.Void) }
}

// Agree refers some runs side by side, and returns their outcomes. It fails only if the context ends first.
func (r *Referee) Agree(ctx context.Context, runs ...Run) ([]*entry.Outcome, error) {
	outcomes, ruled := make([]*entry.Outcome, len(runs)), make(chan struct{}, len(runs))
	for i, run := range runs {
		defer r.Refer(run, func(ruling Ruling) {
			outcomes[i] = ruling.Outcome
			ruled <- struct{}{}
		})()
	}
	for range runs {
		select {
		case <-ruled:
		case <-ctx.Done():
			return nil, rpc.Errorf(rpc.NotReady, "no other node has made a second run in time")
		}
	}
	return outcomes, nil
}

// IsApart reports whether a listed node is on another machine than this one.
func (r *Referee) IsApart(id entry.NodeID) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	roster := r.rosters.present()
	other := roster.Find(id)
	return other != nil && other.Machine != roster.Self.Machine
}

// ObjectTo tells the leader of each node whose run a settlement tells of. Those had the inputs of a ruling, and gave another outcome.
func (r *Referee) ObjectTo(note *entry.Settlement, ruling Ruling) {
	r.world.Post(func() {
		for _, id := range [...]entry.NodeID{note.Runner(), note.Second} {
			if suspect := r.panel.Roster().Find(id); suspect != nil {
				r.world.Object(&protocol.Objection{Host: r.world.env.Self.Name, Suspect: suspect.Name, Position: note.Position, WrongRun: true, Agreed: ruling.By, IsSettled: true})
			}
		}
	})
}

type refereeWorld struct{ *World }

// Object blames nobody for other inputs. This node has been given its own by others.
func (w refereeWorld) Object(o *protocol.Objection) {
	if o.WrongRun {
		w.World.Object(o)
	}
}

type refereeCaller struct{ *Referee }

func (refereeCaller) Work(c *agreement.Case) entry.Work           { return c.Owner.(*referral).Work }
func (refereeCaller) TakeInputs(*agreement.Case, entry.RunInputs) {}
func (refereeCaller) Patience() time.Duration                     { return refereePatience }

func (r refereeCaller) Decided(c *agreement.Case) {
	done, ruling := c.Owner.(*referral).done, Ruling{c.Agreed.Outcome, [2]string{c.Agreed.By.Name, c.Second.Name}, c.Agreed.By.Machine != c.Second.Machine}
	r.panel.Close(c)
	r.world.Later(func() { done(ruling) })
}

func (r refereeCaller) FetchCode(of []*agreement.Case, hashes []common.Hash, then func([][]byte)) {
	libraries := map[common.Hash]execute.Library{}
	for _, c := range of {
		run := c.Owner.(*referral)
		for i, value := range run.Work.Inputs {
			if run.Work.Entry.Claims[i].Kind == entry.Code {
				libraries[value] = run.Code
			}
		}
	}
	Background(r.world, func() (all [][]byte, _ error) {
		for i, bytes := 0, 0; i < len(hashes) && bytes < limits.CodePieceBytes; i++ {
			if library := libraries[hashes[i]]; library != nil {
				if code, ok := library(hashes[i]); ok {
					all, bytes = append(all, code), bytes+len(code)
				}
			}
		}
		return all, nil
	}, func(all [][]byte, _ error) { then(all) })
}
