package entry

import (
	"encoding/binary"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/packing"
)

//msgp:ignore Work

// Work is an entry with all that its outcome depends on.
type Work struct {
	Entry  *Entry
	Inputs []common.Hash // for each claim, the key's value just before the entry
	Code   [][]byte      // code that came with the inputs
	Doomed bool          // the sender's previous attempt was void
}

// Changes returns an outcome's Changes, given each claim's last value.
func (w *Work) Changes(after []common.Hash, isVoid bool) []Change {
	claims, count := w.Entry.Claims, 0
	for i := range claims {
		if claims[i].Write || isVoid {
			count++
		}
	}
	changes := make([]Change, count)
	for i := len(claims) - 1; count > 0; i-- {
		if c := &claims[i]; c.Write || isVoid {
			count--
			to := &changes[count]
			to.Key, to.Group, to.Before, to.After = c.Key, c.Group, w.Inputs[i], after[i]
		}
	}
	return changes
}

//msgp:ignore RunInputs RunOutcome

// RunInputs are all of a Work that its entry does not hold. Unlike a settlement's inputs, they are always complete.
//
// They are Doomed, the value of each claim that has a Writer, and the code.
type RunInputs []byte

// A RunOutcome is all of an outcome that does not follow from its Work.
//
// It is the verdict, the gas, the digest, the value left in each key that the entry may write, the output, the growth, the logs and the code.
type RunOutcome []byte

// AppendInputs appends the work as RunInputs.
func (w *Work) AppendInputs(b []byte) []byte {
	b = append(b, packing.Flag(w.Doomed, 1))
	for i := range w.Entry.Claims {
		if w.Entry.Claims[i].Writer != 0 {
			b = packing.AppendWord(b, &w.Inputs[i])
		}
	}
	return appendCode(b, w.Code)
}

// Unpack reverses AppendInputs, for an entry whose writers are stamped. The code is not copied.
func (p RunInputs) Unpack(e *Entry) (*Work, error) {
	r := packing.Read(p)
	w := &Work{Entry: e, Doomed: r.Byte() != 0, Inputs: make([]common.Hash, len(e.Claims))}
	for i := range e.Claims {
		if w.Inputs[i] = e.Claims[i].Value; e.Claims[i].Writer != 0 {
			r.Word(&w.Inputs[i])
		}
	}
	w.Code = readCode(&r)
	return w, r.Close()
}

// AppendRun appends a whole outcome of an entry as a RunOutcome.
func (o *Outcome) AppendRun(b []byte) []byte {
	b = binary.LittleEndian.AppendUint64(packing.AppendNumbers(b, uint64(o.Verdict), o.GasUsed), o.Digest)
	for i := 0; o.Verdict != Void && i < len(o.Changes); i++ {
		b = packing.AppendWord(b, &o.Changes[i].After)
	}
	b = packing.AppendMessage(packing.AppendBytes(b, o.Output), &o.Growth)
	b = binary.AppendUvarint(b, uint64(len(o.Logs)))
	for i := range o.Logs {
		log := &o.Logs[i]
		b = packing.AppendNumbers(append(b, log.Address[:]...), uint64(log.Group), uint64(len(log.Topics)))
		for k := range log.Topics {
			b = packing.AppendWord(b, &log.Topics[k])
		}
		b = packing.AppendBytes(b, log.Data)
	}
	return appendCode(b, o.Code)
}

// Unpack reverses AppendRun, given what was run. The output, the logs' data and the code are not copied.
func (p RunOutcome) Unpack(w *Work) (*Outcome, error) {
	r, e := packing.Read(p), w.Entry
	o := &Outcome{Position: e.Position, Verdict: Verdict(r.Number()), GasUsed: r.Number(), Digest: r.Fixed()}
	if o.Verdict < Committed || o.Verdict > Void {
		r.Fail()
	}
	var few [32]common.Hash
	after := append(few[:0], w.Inputs...)
	for i := range e.Claims {
		if e.Claims[i].Write && o.Verdict != Void {
			r.Word(&after[i])
		}
	}
	o.Output = r.Bytes()
	r.Message(&o.Growth)
	o.Logs = packing.Resize(o.Logs, r.Count(common.AddressLength))
	for i := range o.Logs {
		log := &o.Logs[i]
		copy(log.Address[:], r.Take(common.AddressLength))
		log.Group = Group(r.Number())
		log.Topics = packing.Resize(log.Topics, r.Count(1))
		for k := range log.Topics {
			r.Word(&log.Topics[k])
		}
		log.Data = r.Bytes()
	}
	o.Code = readCode(&r)
	o.Changes, o.Inputs, o.Outputs = w.Changes(after, o.Verdict == Void), e.PackInputs(w.Inputs), e.PackOutputs(after)
	return o, r.Close()
}

func appendCode(b []byte, all [][]byte) []byte {
	b = binary.AppendUvarint(b, uint64(len(all)))
	for _, code := range all {
		b = packing.AppendBytes(b, code)
	}
	return b
}

func readCode(r *packing.Reader) [][]byte {
	all := packing.Resize([][]byte(nil), r.Count(1))
	for i := range all {
		all[i] = r.Bytes()
	}
	return all
}
