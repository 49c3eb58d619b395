package verify

import (
	"bytes"
	"cmp"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/model/entry"
)

// An expectation is what the log should come to say of an entry.
type expectation struct {
	entry.Settlement
	sums entry.Checksums
}

// expectSettlement takes an entry's inputs and its right receipt. The replay must have come to just after it.
func (a *auditor) expectSettlement(e *entry.Entry, inputs []byte, receipt *entry.Outcome, sealed *segment.Record) {
	o := *receipt
	o.Position, o.Code = e.Position, nil
	after := make([]common.Hash, len(e.Claims))
	for i, c := range e.Claims {
		if !c.Write && !e.IsStep() {
			continue
		}
		if after[i] = a.valueOf(c.Key); c.Kind == entry.Code && entry.IsCodeHash(after[i]) {
			o.Code = append(o.Code, a.oracle.Account(c.Address).Code)
		}
	}
	o.Inputs, o.Outputs = inputs, e.PackOutputs(after)
	want := expectation{o.Settlement(e.Sender, e.Nonce), o.Checksums()}
	if sealed != nil { // the receipt is then history's, and may lack its reason
		want.Receipt = sealed.ReceiptChecksum()
		want.sums = want.sums.WithReceipt(want.Receipt)
	}
	a.unsettled[e.Position] = want
}

func (a *auditor) compareSettlement(got *entry.Settlement) {
	want := a.unsettled[got.Position]
	delete(a.unsettled, got.Position)
	differs := func(what string, noted, replayed any) {
		a.Mismatches.Addf("position %d, settled by %s: the log notes the %s %#x; the replay has %#x", got.Position, a.runnerOf(got), what, noted, replayed)
	}
	if len(got.Inputs) > 0 { // a gateway is not always told them
		if a.Inputs++; !bytes.Equal(got.Inputs, want.Inputs) {
			differs("inputs", got.Inputs, want.Inputs)
		}
	}
	switch {
	case got.Sender != want.Sender:
		differs("sender", got.Sender, want.Sender)
	case got.Nonce != want.Nonce:
		differs("nonce", got.Nonce, want.Nonce)
	case got.Verdict != want.Verdict:
		differs("verdict", got.Verdict, want.Verdict)
	case got.GasUsed != want.GasUsed:
		differs("gas", got.GasUsed, want.GasUsed)
	case !got.IsBare() && got.Receipt != want.Receipt:
		differs("receipt's checksum", got.Receipt, want.Receipt)
	case len(got.Outputs) > 0 && !bytes.Equal(got.Outputs, want.Outputs):
		differs("outputs", got.Outputs, want.Outputs)
	case !want.sums.Match(got):
		differs("writes' checksum", got.Writes, want.Writes)
	}
}

// runnerOf names the node that computed a settlement.
func (a *auditor) runnerOf(s *entry.Settlement) string {
	id := cmp.Or(s.Answerer, s.Source)
	for _, m := range a.net.Members() {
		if entry.NodeIDOf(m.Name) == id {
			return m.Name
		}
	}
	return "an unlisted node"
}
