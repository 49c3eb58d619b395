package entry

import (
	"testing"

	"github.com/cespare/xxhash/v2"
	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/compat"
)

func sampleRun() (*Work, *Outcome) {
	key := Key{Address: common.Address{1}, Slot: common.Hash{2}}
	e := &Entry{Place: Place{Position: 9, Groups: []Group{1}}, Attempt: Attempt{Raw: []byte{3}, Claims: Claims{{Key: key, Write: true, Writer: 4}}}}
	o := &Outcome{
		Position: 9, Verdict: Committed, Changes: []Change{{Key: key}}, Logs: []Log{{Topics: []common.Hash{{5}}, Data: []byte{6}}},
		Code: [][]byte{{7}}, Inputs: []byte{8}, Outputs: []byte{9},
	}
	return &Work{Entry: e, Inputs: []common.Hash{{10}}}, o
}

func TestARunsChecksumCoversTheEntryTheInputsAndTheOutcome(t *testing.T) {
	var s Summer
	w, o := sampleRun()
	want := s.Sum(w, o)
	for name, change := range map[string]func(*Entry){
		"position": func(e *Entry) { e.Position++ }, "block": func(e *Entry) { e.Block++ }, "time": func(e *Entry) { e.Time++ },
		"ancestry": func(e *Entry) { e.Ancestry = "a" }, "index": func(e *Entry) { e.Index++ }, "rules": func(e *Entry) { e.Rules++ },
		"first log": func(e *Entry) { e.FirstLog++ }, "no deploy": func(e *Entry) { e.NoDeploy = true }, "expired": func(e *Entry) { e.Expired = true }, "previous": func(e *Entry) { e.Previous++ },
		"hash": func(e *Entry) { e.Hash[0]++ }, "sender": func(e *Entry) { e.Sender[0]++ }, "nonce": func(e *Entry) { e.Nonce++ },
		"raw": func(e *Entry) { e.Raw[0]++ }, "gas": func(e *Entry) { e.GasClaim++ }, "logs": func(e *Entry) { e.LogClaim++ },
		"delegations": func(e *Entry) { e.Delegations = "d" }, "slot": func(e *Entry) { e.Claims[0].Slot[0]++ },
		"write": func(e *Entry) { e.Claims[0].Write = false }, "writer": func(e *Entry) { e.Claims[0].Writer++ },
	} {
		w, o := sampleRun()
		if change(w.Entry); HaveSameWork(s.Sum(w, o), want) {
			t.Errorf("it leaves out the entry's %s", name)
		}
	}
	if w.Inputs[0][0]++; HaveSameWork(s.Sum(w, o), want) {
		t.Error("it leaves out the inputs")
	}
	for name, change := range map[string]func(*Outcome){
		"verdict": func(o *Outcome) { o.Verdict++ }, "gas": func(o *Outcome) { o.GasUsed++ }, "output": func(o *Outcome) { o.Output = []byte{1} },
		"growth": func(o *Outcome) { o.Growth.Permanent++ }, "change": func(o *Outcome) { o.Changes[0].After[0]++ },
		"topic": func(o *Outcome) { o.Logs[0].Topics[0][0]++ }, "data": func(o *Outcome) { o.Logs[0].Data[0]++ }, "code": func(o *Outcome) { o.Code[0][0]++ },
		"inputs": func(o *Outcome) { o.Inputs[0]++ }, "outputs": func(o *Outcome) { o.Outputs[0]++ },
	} {
		w, o := sampleRun()
		if change(o); s.Sum(w, o) == want || !HaveSameWork(s.Sum(w, o), want) {
			t.Errorf("it leaves out the outcome's %s, or takes that for other work", name)
		}
	}
}

func TestARunsChecksumNeedsNoGroupsAndFollowsFromTheDigest(t *testing.T) {
	var s Summer
	w, o := sampleRun()
	w.Entry.Rules, o.Digest = compat.Version4, xxhash.Sum64(o.AppendDigested(nil))
	want := s.Sum(w, o)
	w.Entry.Groups, w.Entry.Claims[0].Group, w.Entry.Claims[0].Lead, w.Entry.Payer, o.Changes[0].Group, o.Logs[0].Group = nil, 1, 1, 1, 1, 1
	part := &Outcome{Digest: o.Digest, Logs: o.Logs, Inputs: o.Inputs, Outputs: o.Outputs}
	if whole, byDigest := s.Sum(w, o), s.SumByDigest(w, part); whole != want || byDigest != want {
		t.Errorf("got %x and %x, want %x", whole, byDigest, want)
	}
}

// A settlement has the Digest, so it must not rest on one computation.
func TestARunsChecksumCoversItsDigest(t *testing.T) {
	var s Summer
	w, o := &Work{Entry: &Entry{Place: Place{Rules: compat.Version4}}}, &Outcome{GasUsed: 1}
	o.Digest = xxhash.Sum64(o.AppendDigested(nil))
	right := s.Sum(w, o)
	if s.SumByDigest(w, o) != right {
		t.Error("the digest gives another checksum than the whole outcome")
	}
	if o.Digest++; s.Sum(w, o) == right {
		t.Error("a wrong digest leaves the checksum as it is")
	}
	if o.Digest, o.GasUsed = o.Digest-1, 2; s.Sum(w, o) == right {
		t.Error("a wrong outcome with the right digest leaves the checksum as it is")
	}
}

// Given the digest, nothing else that is summed depends on the logs. So other logs stand for a wrong checksum of the right ones.
func TestARunsChecksumCoversThoseOfItsSettlement(t *testing.T) {
	var s Summer
	w, o := sampleRun()
	w.Entry.Rules = compat.Version4
	right := s.SumByDigest(w, o)
	settled := o.SettlementWith(s.Last, common.Address{}, 0)
	if settled.Writes == 0 || !o.Checksums().Match(&settled) {
		t.Errorf("%+v is not the outcome's settlement", settled)
	}
	if o.Code = nil; s.SumByDigest(w, o) != right || o.SettlementWith(s.Last, common.Address{}, 0).Writes != settled.Writes {
		t.Error("a host's answer, which has no code, vouches for other writes")
	}
	if o.Logs = nil; s.SumByDigest(w, o) == right {
		t.Error("a wrong checksum of the receipt leaves the run's as it is")
	}
}
