package entry

import (
	"cmp"
	"encoding/binary"

	"github.com/cespare/xxhash/v2"
	"github.com/ethereum/go-ethereum/common"
)

//msgp:ignore Checksums

// A NodeID stands for a node's name where that would take too many bytes. 0 is no node.
type NodeID uint32

// NodeIDOf returns the ID of the named node.
func NodeIDOf(name string) NodeID { return max(NodeID(xxhash.Sum64String(name)), 1) }

// Settlement returns the note in the log of the outcome of a sender's attempt.
// For the log, the outcome must have its receipt, because hosts and history compare that with their own.
// The settlement also commits to as much of the writes as the outcome has.
func (o *Outcome) Settlement(sender common.Address, nonce uint64) Settlement {
	return o.SettlementWith(o.Checksums(), sender, nonce)
}

// SettlementWith is Settlement for a caller that has the outcome's checksums. See Summer.Last.
func (o *Outcome) SettlementWith(sums Checksums, sender common.Address, nonce uint64) Settlement {
	return Settlement{
		Position: o.Position, Sender: sender, Nonce: nonce, Verdict: o.Verdict, GasUsed: o.GasUsed,
		Receipt: sums.receipt, Writes: sums.stated, Inputs: o.Inputs, Outputs: o.Outputs, Answerer: o.Answerer, Digest: o.Digest,
	}
}

// IsAgreed reports whether the settlement rests on two runs, and says what they gave. None does before compat.PackedLog.
func (s *Settlement) IsAgreed() bool { return s.Second != 0 && s.Digest != 0 }

// Runner returns the node whose run the settlement tells of, or 0.
func (s *Settlement) Runner() NodeID { return cmp.Or(s.Answerer, s.Source) }

// Contradicts reports whether the settlement says anything that is false of a whole outcome.
func (s *Settlement) Contradicts(o *Outcome) bool {
	if s.Digest != 0 {
		return s.Digest != o.Digest
	}
	return !o.Checksums().Match(s)
}

// Covers reports whether the settlement is true of a whole outcome, and of none with another receipt, other writes or other code.
func (s *Settlement) Covers(o *Outcome) bool {
	if s.Digest != 0 {
		return s.Digest == o.Digest
	}
	sums := o.Checksums()
	coversWrites := s.Writes == sums.outputsAndCode && (len(o.Outputs) > 0 || len(o.Code) == 0)
	return !s.IsBare() && sums.Match(s) && coversWrites
}

// Checksums are what it takes to compare an outcome with a settlement. Nothing in them depends on which
// group hosts what. They guard against mistakes, not against lies, and so need not be cryptographic.
type Checksums struct {
	Verdict Verdict
	gasUsed uint64
	receipt uint64
	// A host's answer has no code, and one from its disk has no outputs either. Both are 0 if there are no outputs.
	outputs, outputsAndCode uint64
	stated                  uint64 // the one of those that a settlement gets
}

// Checksums returns those of the outcome.
func (o *Outcome) Checksums() Checksums {
	sums := Checksums{Verdict: o.Verdict, gasUsed: o.GasUsed, receipt: o.ReceiptChecksum()}
	if len(o.Outputs) == 0 {
		return sums
	}
	var sum hasher
	sum.Reset()
	sum.add(o.Outputs)
	sums.outputs = sum.Sum64()
	for _, code := range o.Code {
		sum.add(code)
	}
	sums.outputsAndCode = sum.Sum64()
	sums.stated = sums.outputsAndCode
	return sums
}

// WithReceipt returns the checksums of the same outcome with another ReceiptChecksum.
func (c Checksums) WithReceipt(sum uint64) Checksums {
	c.receipt = sum
	return c
}

// Match reports whether all that a settlement says of the result is true of a whole outcome with these checksums.
func (c Checksums) Match(s *Settlement) bool {
	if s.IsBare() {
		return s.Verdict == c.Verdict
	}
	sameReceipt := s.Verdict == c.Verdict && s.GasUsed == c.gasUsed && s.Receipt == c.receipt
	return sameReceipt && (s.Writes == 0 || s.Writes == c.outputs || s.Writes == c.outputsAndCode)
}

// IsBare reports whether the settlement gives only a verdict, as the sequencers' own do.
func (s *Settlement) IsBare() bool { return s.Receipt == 0 }

// ReceiptChecksum covers what a receipt has besides the verdict and the gas: the logs, and what a reverted call returned.
func (o *Outcome) ReceiptChecksum() uint64 {
	var sum hasher
	sum.Reset()
	sum.add(o.Output)
	for i := range o.Logs {
		log := &o.Logs[i]
		sum.add(log.Data)
		for k := range log.Topics {
			sum.add(log.Topics[k][:])
		}
		sum.add(log.Address[:])
	}
	return sum.Sum64()
}

type hasher struct{ xxhash.Digest }

// add writes data with its length, so that no two lists give the same bytes.
func (h *hasher) add(data []byte) {
	var length [4]byte
	binary.BigEndian.PutUint32(length[:], uint32(len(data)))
	_, _ = h.Write(length[:]) // a hash takes everything
	_, _ = h.Write(data)
}
