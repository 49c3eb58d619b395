package entry

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/packing"
)

//msgp:ignore Summer

// A Summer makes the checksum by which two runs of an entry are compared. Its zero value is ready, and it is not safe for concurrent use.
//
// The checksum covers all of the entry that a run or a receipt depends on, every input, the whole outcome, and its Checksums. It leaves out the groups,
// which a finisher does not know, and Doomed, which shows in the verdict. It guards against mistakes, not against lies. It is never 0.
type Summer struct {
	// Last are the Checksums that the last sum covers. A settlement that is made of them states nothing that only one machine has computed.
	Last   Checksums
	buffer []byte
}

// The highest workBits of a run's checksum cover only the entry and the inputs.
const workBits = 16

// HaveSameWork reports whether the runs with two checksums had the same entry and inputs. It is wrongly true once in 65,536 times.
func HaveSameWork(a, b uint64) bool { return (a^b)>>(64-workBits) == 0 }

// Sum returns the checksum of a run, given its whole outcome. Since compat.DigestWithoutGroups it covers the Digest, which a settlement repeats.
func (s *Summer) Sum(w *Work, o *Outcome) uint64 {
	s.buffer = o.AppendDigested(s.buffer[:0])
	digest := xxhash.Sum64(s.buffer)
	if digest != o.Digest && w.Entry.Rules.Has(compat.DigestWithoutGroups) { // one of them is wrong, so this run must match no right one
		digest = xxhash.Sum64(binary.LittleEndian.AppendUint64(s.buffer, o.Digest))
	}
	return s.sum(w, o, digest)
}

// SumByDigest is Sum for a part of an outcome that has its receipt, Digest, Inputs and Outputs. It holds only since compat.DigestWithoutGroups.
func (s *Summer) SumByDigest(w *Work, part *Outcome) uint64 { return s.sum(w, part, part.Digest) }

func (s *Summer) sum(w *Work, o *Outcome, digest uint64) uint64 {
	e := w.Entry
	b := packing.AppendNumbers(s.buffer[:0], uint64(e.Position), e.Block, e.Time, uint64(e.Index), uint64(e.Rules), e.FirstLog, uint64(e.Previous),
		e.Nonce, e.GasClaim, uint64(e.LogClaim), uint64(packing.Flag(e.NoDeploy, 1)|packing.Flag(e.Expired, 2)), uint64(len(e.Claims)))
	b = append(append(b, e.Hash[:]...), e.Sender[:]...)
	b = packing.AppendBytes(packing.AppendBytes(packing.AppendBytes(b, e.Ancestry), e.Delegations), e.Raw)
	for i := range e.Claims {
		c := &e.Claims[i]
		b = append(append(append(b, c.Address[:]...), c.Slot[:]...), w.Inputs[i][:]...)
		b = binary.LittleEndian.AppendUint64(append(b, byte(c.Kind), packing.Flag(c.Write, 1)), uint64(c.Writer))
	}
	work := xxhash.Sum64(b)
	if s.Last = o.Checksums(); e.Rules.Has(compat.DigestWithoutGroups) { // a part has no code, and the digest covers that
		s.Last.stated = s.Last.outputs
	}
	b = b[:0]
	for _, sum := range [...]uint64{work, digest, s.Last.receipt, s.Last.stated} {
		b = binary.LittleEndian.AppendUint64(b, sum)
	}
	s.buffer = packing.AppendBytes(packing.AppendBytes(b, o.Inputs), o.Outputs)
	return work>>(64-workBits)<<(64-workBits) | xxhash.Sum64(s.buffer)>>workBits | 1
}

// AppendDigested appends all that a run has computed, of which Digest is the xxhash since compat.DigestWithoutGroups.
// It leaves out the groups, which a finisher does not know.
func (o *Outcome) AppendDigested(b []byte) []byte {
	b = packing.AppendNumbers(b, uint64(o.Position), uint64(o.Verdict), o.GasUsed, uint64(len(o.Changes)), uint64(len(o.Logs)))
	b, _ = o.Growth.MarshalMsg(packing.AppendBytes(b, o.Output)) // numbers always encode
	for i := range o.Changes {
		c := &o.Changes[i]
		b = append(append(append(b, c.Key.Address[:]...), byte(c.Key.Kind)), c.Key.Slot[:]...)
		b = append(append(b, c.Before[:]...), c.After[:]...)
	}
	for i := range o.Logs {
		log := &o.Logs[i]
		b = append(append(b, log.Address[:]...), byte(len(log.Topics)))
		for k := range log.Topics {
			b = append(b, log.Topics[k][:]...)
		}
		b = packing.AppendBytes(b, log.Data)
	}
	for _, code := range o.Code {
		b = packing.AppendBytes(b, code)
	}
	return b
}
