package protocol

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/limits"
	"weft.dev/weft/internal/model/packing"
)

// filledProposal has a value in every field that a gateway or a leader sets.
func filledProposal(seed uint64) *Proposal {
	p := new(Proposal)
	fill(reflect.ValueOf(p).Elem(), rand.New(rand.NewPCG(seed, 0)))
	for _, request := range p.Requests {
		request.Packed, request.Grown[0].Permanent = nil, -5
		for i := range request.Settled {
			request.Settled[i].Groups = nil
		}
		for _, s := range request.Submissions {
			for i := range s.Attempt.Claims {
				c := &s.Attempt.Claims[i]
				c.Group, c.Writer, c.Lead = 0, 0, 0
			}
		}
	}
	return p
}

func TestEveryFieldOfARequestReachesTheRules(t *testing.T) {
	var encoder ProposalEncoder
	var decoder ProposalDecoder
	for seed := range uint64(5) { // the later ones go into used memory
		want := filledProposal(seed)
		if seed%2 == 1 { // a submission must take nothing from the one before, in its request or in its memory
			second := &want.Requests[0].Submissions[1]
			second.Payer, second.Ancestry, second.Independent = Payer{}, "", false
		}
		if err := decoder.Decode(encoder.Encode(want)); err != nil || !reflect.DeepEqual(&decoder.Proposal, want) {
			t.Fatalf("%v\n got %+v\nwant %+v", err, decoder.Requests[0], want.Requests[0])
		}
	}
}

func TestAMalformedRequestIsLeftOutAndSpoilsNoOther(t *testing.T) {
	p := filledProposal(1)
	good, whole := p.Requests[0], p.Requests[1].Pack().Packed
	var decoder ProposalDecoder
	isLeftOut := func(bad *SubmitRequest) bool {
		t.Helper()
		p.Requests = []*SubmitRequest{good, bad, good}
		record := new(ProposalEncoder).Encode(p)
		var fresh ProposalDecoder
		if err := fresh.Decode(record); err != nil || decoder.Decode(record) != nil {
			t.Fatal(err)
		}
		if !bytes.Equal(new(ProposalEncoder).Encode(&fresh.wellFormed().Proposal), new(ProposalEncoder).Encode(&decoder.wellFormed().Proposal)) {
			t.Fatalf("a new decoder and a used one differ on %x", bad.Packed)
		}
		last := good.Submissions[1].Attempt.AppendPacked(nil)
		if got := decoder.Requests; !reflect.DeepEqual(got[0], good) || !reflect.DeepEqual(got[len(got)-1], good) || !reflect.DeepEqual(decoder.Attempts[len(decoder.Attempts)-1], entry.PieceOf(last)) {
			t.Fatalf("%x has changed another request", bad.Packed)
		}
		return len(decoder.Requests) == 2
	}
	for size := 1; size < len(whole); size++ {
		if !isLeftOut(&SubmitRequest{Packed: whole[:size]}) {
			t.Errorf("the first %d of %d bytes pass for a request", size, len(whole))
		}
		changed := slices.Clone(whole)
		changed[size] ^= 0xff
		isLeftOut(&SubmitRequest{Packed: changed})
	}
	if !isLeftOut(&SubmitRequest{Packed: whole, Settled: good.Settled}) {
		t.Error("a request may have both forms")
	}
	largest := Submission{Attempt: entry.Attempt{Claims: make(entry.Claims, limits.Claims)}}
	for count, want := range map[int]bool{2: false, 3: true} {
		if isLeftOut(&SubmitRequest{Submissions: slices.Repeat([]Submission{largest}, count)}) != want {
			t.Errorf("a request with %d of the largest attempts: left out is not %v", count, want)
		}
	}
}

func (d *ProposalDecoder) wellFormed() *ProposalDecoder {
	d.Requests = slices.DeleteFunc(d.Requests, func(r *SubmitRequest) bool { return r == nil })
	return d
}

func TestARecordIsNotDecompressedBeyondItsLimit(t *testing.T) {
	record := binary.AppendUvarint(append(packing.AppendMessage(nil, new(Proposal)), 0), 1<<30)
	var err error
	if n := allocatedBy(func() { err = new(ProposalDecoder).Decode(record) }); err == nil || n > 1<<20 {
		t.Errorf("it took %d bytes, and gave %v", n, err)
	}
}

func TestAdmissionsGiveTheirBlockOnce(t *testing.T) {
	in := func(ancestry entry.Ancestry) Admission {
		return Admission{Status: Placed, Place: entry.Place{Block: 1, Ancestry: ancestry}}
	}
	want := Admissions{in("open"), {Status: Stale}, in("open"), in("earlier")}
	data, got := packing.AppendMessage(nil, want), Admissions(nil)
	if _, err := got.UnmarshalMsg(data); err != nil || !reflect.DeepEqual(got, want) || bytes.Count(data, []byte("open")) != 1 {
		t.Errorf("%q gives %+v, %v", data, got, err)
	}
}
