package entry

import (
	"bytes"
	"reflect"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
)

// sampleBatch sets every field of a batch, an entry and a settlement, as TestTheSampleSetsEveryField checks.
func sampleBatch() *Batch {
	place := Place{Position: 1000, Block: 7, Time: 99, Ancestry: "ancestry", Index: 3, Rules: 2, Groups: []Group{300, 2}, FirstLog: 9, NoDeploy: true, Expired: true}
	full := &Entry{
		Place: place, Previous: 990, PreviousGroup: 5, Payer: 4, HasKey: true, Deadline: Deadline{Time: 98, Block: 300},
		Moves: []Move{{Range: Range{Last: common.MaxAddress}, To: 2, Step: Mirror, Keys: []Key{{Kind: Balance}}, Owners: []uint16{1}}},
		Attempt: Attempt{Hash: common.Hash{1}, Sender: common.Address{2}, Nonce: 300, Raw: []byte("signed"), GasClaim: 50_000, LogClaim: 2, Delegations: NewDelegations(true, []Authorization{{Nonce: 4}}), Claims: Claims{
			{Key: Key{Address: common.Address{3}, Kind: Code}, Witness: Witness{common.MaxHash, Forever}, Group: 300},
			{Key: Key{Address: common.Address{3}, Slot: common.Hash{31: 8}}, Write: true, Witness: Witness{common.Hash{20: 1}, 900}, Group: 300, Writer: 999, Lead: 6},
			{Key: Key{Address: common.Address{4}, Kind: Balance}, Witness: Witness{AsOf: 0}},
		}},
	}
	bare := &Entry{Place: Place{Position: 1001, Block: 7, Time: 99, Ancestry: "ancestry", Rules: 2, Groups: []Group{0}}}
	return &Batch{
		Seq: 5, Block: 7, Time: 99, Ancestry: "ancestry", Last: 1001, Rules: 2, Tenure: 11, Checked: 4, Parent: 12, Hash: 13,
		Entries: []*Entry{full, bare}, Code: [][]byte{{0x60}}, Teams: []TeamSettings{{Name: "team"}},
		Settled: []Settlement{{
			Position: 980, Sender: common.Address{5}, Nonce: 1, Verdict: Reverted, GasUsed: 21_000, Receipt: 14,
			Inputs: []byte{1, 1, 2}, Outputs: []byte{1, 1, 3}, Writes: 15, Source: 16, Answerer: 17, Second: 19, Digest: 18, Groups: []Group{1, 400},
		}, {Position: 1001, Verdict: Void}},
	}
}

func TestTheSampleSetsEveryField(t *testing.T) {
	b := sampleBatch()
	e := b.Entries[0]
	for _, sample := range []any{*b, *e, e.Place, e.Attempt, e.Claims[1], b.Settled[0]} {
		for v, i := reflect.ValueOf(sample), 0; i < v.NumField(); i++ {
			if v.Field(i).IsZero() {
				t.Errorf("the sample has no %T.%s, so no test shows that it is packed", sample, v.Type().Field(i).Name)
			}
		}
	}
}

func TestAPackedBatchLosesNothing(t *testing.T) {
	want := sampleBatch()
	packed, err := ParseBatch(want.Pack().Bytes())
	if err != nil || !reflect.DeepEqual(packed, want.Pack()) {
		t.Fatalf("parsed %+v, %v", packed, err)
	}
	if got, err := packed.Unpack(); err != nil || !reflect.DeepEqual(got, want) {
		t.Fatalf("got %+v, %v", got, err)
	}
	var reused Entry
	for i, p := range packed.Entries {
		e := want.Entries[i]
		got := []any{p.Position(), p.Hash(), p.Sender(), p.Nonce(), slices.Collect(p.Groups()), p.Lead(), p.HasMoves()}
		hasWriter := slices.ContainsFunc(e.Claims, func(c Claim) bool { return c.Writer != 0 })
		if p.StandsAlone() == (hasWriter || e.Previous != 0 || len(e.Moves) > 0) {
			t.Errorf("StandsAlone is %v for %+v", p.StandsAlone(), e)
		}
		if !reflect.DeepEqual(got, []any{e.Position, e.Hash, e.Sender, e.Nonce, e.Groups, e.Groups[0], e.Moves != nil}) {
			t.Errorf("entry %d says %v", i, got)
		}
		if err := packed.EntryInto(i, &reused); err != nil || !bytes.Equal(reused.AppendPacked(nil, reused.Attempt.AppendPacked(nil)), p) {
			t.Errorf("entry %d, in used memory, is %+v, %v", i, reused, err)
		}
	}
	for i, p := range packed.Settled {
		if s := want.Settled[i]; p.Position() != s.Position || p.Verdict() != s.Verdict || !slices.Equal(slices.Collect(p.Groups()), s.Groups) {
			t.Errorf("settlement %d says %d, %d", i, p.Position(), p.Verdict())
		}
	}
	for size := range packed.Bytes() {
		if _, err := ParseBatch(packed.Bytes()[:size]); err == nil {
			t.Errorf("the first %d bytes pass for a batch", size)
		}
	}
}

func samplePart() (_ []byte, entries []*Entry, settled []Settlement) {
	var part Part
	for i, withOutputs := range []bool{true, false} {
		b := sampleBatch()
		b.Block += uint64(i)
		for k, e := range b.Entries {
			e.Block = b.Block
			part.AddEntry(b.Pack(), k)
		}
		part.AddSettlement(b.Pack().Settled[0], withOutputs)
		if b.Settled[0].Groups = nil; !withOutputs {
			b.Settled[0].Outputs = nil
		}
		entries, settled = append(entries, b.Entries...), append(settled, b.Settled[0])
	}
	return part.Data, entries, settled
}

func TestAPartSpansBlocks(t *testing.T) {
	data, wantEntries, wantSettled := samplePart()
	if n := bytes.Count(data, []byte("ancestry")); n != 2 {
		t.Errorf("two blocks have %d ancestries", n)
	}
	entries, _, settled, err := UnpackPart(data)
	clear(data)
	if err != nil || !reflect.DeepEqual(entries, wantEntries) || !reflect.DeepEqual(settled, wantSettled) {
		t.Fatalf("got %+v, %+v, %v", entries, settled, err)
	}
}

// Whatever unpacks must pack again to something that unpacks alike. Nothing may panic.
func FuzzPacked(f *testing.F) {
	part, _, _ := samplePart()
	f.Add(part)
	f.Add(sampleBatch().Pack().Bytes())
	f.Fuzz(func(t *testing.T, whole []byte) {
		for at := range min(len(whole), 2048) {
			for _, flipped := range []byte{1, 0x80, 0xff} {
				data := bytes.Clone(whole)
				data[at] ^= flipped
				_, _, _, _ = UnpackPart(data)
				packed, err := ParseBatch(data)
				if err != nil {
					continue
				}
				for _, e := range packed.Entries {
					_, _, _, _ = e.Position(), e.Nonce(), e.Lead(), e.HasMoves()
				}
				if b, err := packed.Unpack(); err == nil {
					if again, err := b.Pack().Unpack(); err != nil || !bytes.Equal(again.Pack().Bytes(), b.Pack().Bytes()) {
						t.Fatalf("%x changed on its way: %v", data, err)
					}
				}
			}
		}
	})
}
