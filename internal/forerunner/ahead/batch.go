package ahead

import (
	"cmp"
	"fmt"

	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/attempt/cache"
	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/packing"
	"weft.dev/weft/internal/model/protocol"
)

// A Batch is a batch of the log, ready for one Take.
type Batch struct {
	head    protocol.Head
	parent  uint64
	nodes   []node
	settled []entry.Settlement
}

// Decode does all of reading a batch that needs no other batch, and adds its code to codes. Any goroutine may call it.
func Decode(packed *entry.PackedBatch, codes cache.Codes) (_ *Batch, err error) {
	h := &packed.Header
	if err := compat.PastRules().Check(h.Rules); err != nil {
		return nil, err
	}
	b := &Batch{head: protocol.Head{Seq: h.Seq, Position: h.Last, Hash: h.Hash}, parent: h.Parent}
	b.nodes, b.settled = make([]node, len(packed.Entries)), make([]entry.Settlement, len(packed.Settled))
	for i := range b.nodes {
		n := &b.nodes[i]
		if n.job, err = decodeJob(packed, i); err != nil {
			return nil, fmt.Errorf("an entry of batch %d: %w", h.Seq, err)
		}
		if n.position = n.job.work.Entry.Position; n.position != h.Last-entry.Position(len(b.nodes)-1-i) {
			return nil, fmt.Errorf("batch %d has position %d out of turn", h.Seq, n.position)
		}
		n.bytes, n.isHeavy = nodeBytes+n.job.work.Entry.Size(), n.job.work.Entry.GasClaim > lightGas
	}
	for i := range b.settled {
		if b.settled[i], err = packed.Settled[i].UnpackNote(); err != nil {
			return nil, fmt.Errorf("a settlement of batch %d: %w", h.Seq, err)
		}
	}
	for _, code := range h.Code {
		codes.Add(crypto.Keccak256Hash(code), code)
	}
	return b, nil
}

func decodeJob(packed *entry.PackedBatch, i int) (*job, error) {
	j := spareJobs.Get().(*job)
	e := j.work.Entry
	if err := packed.EntryInto(i, e); err != nil {
		return nil, err
	}
	j.work.Inputs, j.mostGas = packing.Resize(j.work.Inputs, len(e.Claims)), 1
	if tx, err := evm.Decode(e.Raw, e.Sender); err == nil { // a step of a move holds none
		tx.Delegations = e.Delegations
		j.message, j.kind, j.mostGas = &tx.Message, kindOf(&tx.Message), cmp.Or(e.GasClaim, tx.Gas, 1)
	}
	j.mostGas = min(j.mostGas, lightGas)

	for i := range e.Claims {
		j.work.Inputs[i] = e.Claims[i].Value
		if writer := e.Claims[i].Writer; writer != 0 {
			j.inputs = append(j.inputs, input{writer: writer, claim: int32(i)})
		}
	}
	if e.Previous != 0 {
		j.inputs = append(j.inputs, input{writer: e.Previous, claim: previousAttempt})
	}
	return j, nil
}
