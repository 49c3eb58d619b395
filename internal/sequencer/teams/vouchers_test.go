package teams

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"testing"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

const today = 1_800_000_000

func termsFor(sender int, gas, until int64) *protocol.VoucherTerms {
	terms := &protocol.VoucherTerms{Gas: gas, Until: until}
	binary.BigEndian.PutUint64(terms.Sender[:], uint64(sender))
	return terms
}

// withVouchers has team t0 with its fill of them, then t1, and so on. Team "late" has none.
func withVouchers(count int) *Registry {
	r := New(cluster.NoQuota)
	for i := range count {
		team := fmt.Sprint("t", i/maxVouchersOfTeam)
		if i%maxVouchersOfTeam == 0 {
			r.Change(&protocol.TeamChange{Name: team, Add: true}, 0)
		}
		r.Vouch(team, termsFor(i, 1000, today+100), today)
	}
	r.Change(&protocol.TeamChange{Name: "late", Add: true}, 0)
	return r
}

func TestVouchersAreBoundedUntilTheyEnd(t *testing.T) {
	r := withVouchers(maxVouchers)
	for _, c := range []struct {
		team  string
		terms *protocol.VoucherTerms
		now   int64
		want  string
	}{
		{"t0", termsFor(-1, 1, today+100), today, "a team sponsors at most"},
		{"late", termsFor(-1, 1, today+100), today, "a network has at most"},
		{"t0", termsFor(0, 1, today), today, "until must be"},
		{"t0", termsFor(0, 1, today*1000), today, "until must be"},
		{"t0", termsFor(0, -1, today+100), today, "too much gas"},
		{"nobody", termsFor(0, 1, today+100), today, "no team"},
		{cluster.Anonymous, termsFor(0, 1, today+100), today, "no team"},
		{"t0", termsFor(0, 5, today+200), today, ""},
		{"t0", termsFor(-1, 0, 0), today, ""},
		{"t0", termsFor(-1, 1, today+200), today + 100 + keptVoucherSeconds, ""},
	} {
		if got := r.Vouch(c.team, c.terms, c.now).Refusal; !strings.Contains(got, c.want) || c.want == "" && got != "" {
			t.Errorf("%s got %q for %+v, and not %q", c.team, got, c.terms, c.want)
		}
	}
	if kept := r.State().Vouchers; len(kept) != 2 || len(r.vouchers) != 2 {
		t.Errorf("%d are kept", len(kept))
	}
}

func TestAVouchersUseIsInSnapshotsAndOnlyItsChangesAreRead(t *testing.T) {
	r := withVouchers(3)
	before := r.State()
	encoded, _ := before.MarshalMsg(nil)
	var state State
	if _, err := state.UnmarshalMsg(encoded); err != nil {
		t.Fatal(err)
	}
	terms := termsFor(1, 1000, today+100)
	for _, r := range []*Registry{r, Restore(state)} {
		for _, payer := range []protocol.Payer{{Team: "t0"}, {Team: "t0", HasKey: true}, {Team: "late"}} {
			r.Charge(&entry.Entry{Attempt: entry.Attempt{Sender: terms.Sender}, Payer: r.NumberOf(payer.Team)}, &payer, 70, new(entry.Growth), 0)
		}
		got := r.Read(&protocol.TeamsRequest{After: before.Version, Vouchers: true}, 0)
		if want := []protocol.Voucher{{Team: r.NumberOf("t0"), Terms: *terms, Used: 70, Version: before.Version + 1}}; !slices.Equal(got.Vouchers, want) || len(got.Teams) > 0 {
			t.Errorf("got %+v", got)
		}
	}
	if before.Vouchers[1].Used != 0 {
		t.Error("a snapshot has changed")
	}
}

func BenchmarkVouchers(b *testing.B) {
	for _, count := range []int{1, maxVouchers} {
		r := withVouchers(count)
		b.Run(fmt.Sprint("change and read/", count), func(b *testing.B) {
			for b.Loop() {
				r.vouchersAfter(r.Vouch("t0", termsFor(0, 1000, today+100), today).Version - 1)
			}
		})
		b.Run(fmt.Sprint("read all/", count), func(b *testing.B) {
			for b.Loop() {
				r.vouchersAfter(0)
			}
		})
		b.Run(fmt.Sprint("charge/", count), func(b *testing.B) {
			for sender := termsFor(-1, 0, 0).Sender; b.Loop(); {
				r.chargeVoucher(1, sender, 1)
			}
		})
	}
}
