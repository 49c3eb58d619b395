package quota

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

// A volunteer is a team that pays for a transaction without a key in place of its usual payer: by a voucher for its sender,
// or as the sponsor of all that its wallet calls. Any team may volunteer for any sender, so a volunteer must stop nothing:
// whatever it does not admit at once goes to the next, and then to the usual payer.

const (
	// walletBytes is how much state a wallet may add to its own account, and still be its callees' sponsor's to pay for.
	walletBytes = 3 * entry.KeyBytes
	// sweepInterval is how often vouchers that have ended are looked for.
	sweepInterval = time.Minute
)

// A voucher is the sequencers', as last read.
type voucher struct {
	protocol.Voucher
	team    *team
	pending int64 // the gas of Meter.charges, which Used does not include
}

// A VoucherUse is a part of a Statement.
type VoucherUse struct {
	Address common.Address `json:"address"`
	Gas     int64          `json:"gas"`
	Used    int64          `json:"used"`
	Until   int64          `json:"until"`
}

// adoptVouchers comes after the reply's teams have been configured. Like the functions below, it needs the meter's lock.
func (m *Meter) adoptVouchers(reply *protocol.TeamsReply) {
	for _, next := range reply.Vouchers {
		t, sender := m.numbered[next.Team], next.Terms.Sender
		v := t.vouchers[sender]
		if v == nil {
			if v = (&voucher{team: t}); t.vouchers == nil {
				t.vouchers = map[common.Address]*voucher{}
			}
			t.vouchers[sender], m.vouchers[sender] = v, append(m.vouchers[sender], v)
		}
		v.Voucher, t.listed = next, nil
	}
	if reply.AllVouchers {
		kept := make(map[*voucher]bool, len(reply.Vouchers))
		for _, v := range reply.Vouchers {
			kept[m.numbered[v.Team].vouchers[v.Terms.Sender]] = true
		}
		m.dropVouchers(func(v *voucher) bool { return !kept[v] })
	}
	if now := m.now(); now.Sub(m.sweptAt) >= sweepInterval {
		m.sweptAt = now
		m.dropVouchers(func(v *voucher) bool { return !v.Terms.HoldsAt(now.Add(-sweepInterval).Unix()) })
	}
}

func (m *Meter) dropVouchers(isOver func(*voucher) bool) {
	for sender, all := range m.vouchers {
		if !slices.ContainsFunc(all, isOver) {
			continue
		}
		m.vouchers[sender] = slices.DeleteFunc(all, func(v *voucher) bool {
			if isOver(v) {
				delete(v.team.vouchers, sender)
				v.team.listed = nil
			}
			return isOver(v)
		})
		if len(m.vouchers[sender]) == 0 {
			delete(m.vouchers, sender)
		}
	}
}

// voucherUses returns the team's, some of which may have ended. It makes the list once for each change, and never edits it.
func (t *team) voucherUses() []VoucherUse {
	if t.listed == nil {
		t.listed = make([]VoucherUse, 0, len(t.vouchers))
		for v := range maps.Values(t.vouchers) {
			t.listed = append(t.listed, VoucherUse{v.Terms.Sender, v.Terms.Gas, v.Used, v.Terms.Until})
		}
	}
	return t.listed
}

// inForce returns a sorted copy, and needs no lock.
func inForce(all []VoucherUse, now time.Time) []VoucherUse {
	all = slices.DeleteFunc(slices.Clone(all), func(v VoucherUse) bool {
		return !protocol.VoucherTerms{Gas: v.Gas, Until: v.Until}.HoldsAt(now.Unix())
	})
	slices.SortFunc(all, func(a, b VoucherUse) int { return a.Address.Cmp(b.Address) })
	return all
}

// volunteers returns a transaction's, in the order in which they are asked.
func (m *Meter) volunteers(usual payer, expected *use) (all []payer) {
	if usual.ip == "" || expected.tx == nil {
		return nil
	}
	// A team that may not deploy would fail a saved transaction that turns out to, which its usual payer might have let run.
	needsDeploy := usual.Quota.Deploy && !m.teams[cluster.Anonymous].Quota.Deploy
	offer := func(t *team) {
		if t != nil && (t.Quota.Deploy || !needsDeploy) {
			all = append(all, payer{t, usual.ip})
		}
	}
	for _, v := range m.vouchers[expected.tx.From] {
		if v.Terms.HoldsAt(m.now().Unix()) && max(expected.gas, 1) <= v.Terms.Gas-v.Used-v.pending {
			offer(v.team)
		}
	}
	offer(m.sponsorOfWallet(expected))
	return all
}

// mayHaveVolunteers reports whether a team might pay for a transaction's true run. It goes by nothing that a prediction can get wrong:
// that may not know of the sender's delegation, and the pending gas may be that of the sender's later nonces.
func (m *Meter) mayHaveVolunteers(usual payer, tx *evm.Tx) bool {
	if usual.ip == "" || tx == nil {
		return false
	}
	mayBeSponsoredWallet := tx.To != nil && *tx.To == tx.From && len(m.sponsors) > 0
	hasGas := func(v *voucher) bool { return v.Terms.HoldsAt(m.now().Unix()) && v.Used < v.Terms.Gas }
	return mayBeSponsoredWallet || slices.ContainsFunc(m.vouchers[tx.From], hasGas)
}

// sponsorOfWallet returns the team that sponsors everything which a wallet (EIP-7702) calls for its owner, if one does.
// Each of those calls could have been a sponsored transaction. One call of any other account would let a stranger do what it likes at the team's cost.
func (m *Meter) sponsorOfWallet(expected *use) (sponsor *team) {
	if len(expected.walletCalls) > evm.MostWalletCalls {
		return nil
	}
	for _, callee := range expected.walletCalls {
		if sponsor = cmp.Or(sponsor, m.sponsors[callee]); sponsor == nil || m.sponsors[callee] != sponsor {
			return nil
		}
	}
	keepsMuch := func(c entry.ContractBytes) bool { return c.Contract == expected.tx.From && c.Bytes > walletBytes }
	if sponsor == nil || slices.ContainsFunc(expected.growth.Clearable, keepsMuch) {
		return nil
	}
	return sponsor
}

// likelyPayer is payerOf for a transaction that has not run yet. No volunteer sets its pace, unless its usual payer pays for nothing.
func (m *Meter) likelyPayer(client string, tx *evm.Tx) payer {
	usual := m.payerOf(client, tx.To)
	if usual.Quota.GasPerSecond != 0 {
		return usual
	}
	return append(m.volunteers(usual, &use{tx: tx}), usual)[0]
}
