package teams

import (
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

const (
	periodMs = 1000 * protocol.RecentSeconds
	// drainEveryMs keeps the pass over a team's debtors off the path of most settlements. It divides periodMs.
	drainEveryMs = 100
)

// Charge takes the settlement that ends a transaction. The team pays for all the state that was
// added, even if as much was cleared, since that may have been another team's.
func (r *Registry) Charge(e *entry.Entry, payer *protocol.Payer, gas uint64, growth *entry.Growth, clockMs int64) {
	r.Count(e, gas, growth)
	t := r.team(e.Payer)
	if t == nil {
		return
	}
	if clockMs/drainEveryMs != t.AtMs/drainEveryMs {
		t.advance(clockMs)
	}
	t.Current.Add(usageOf(gas, growth.Added()))
	t.GasDebt.Add(payer.IP, protocol.OwedAt(t.Team.Quota.GasPerSecond, int64(gas), payer.GasPerSecond))
	if payer.IP != "" {
		t.chargeIP(payer.IP, growth)
		r.claim(t, payer.IP, e, growth.Cleared())
	}
	if payer.HasKey {
		r.Remember(e, growth.Created, payer.IsDirect)
	} else {
		r.chargeVoucher(e.Payer, e.Sender, int64(gas))
	}
}

// Remember is the part of Charge that lets a team sponsor the contracts that an entry has created. isDirect is as in protocol.Payer.
func (r *Registry) Remember(e *entry.Entry, contracts []common.Address, isDirect bool) {
	t := r.team(e.Payer)
	for i := 0; i < len(contracts) && t != nil; i++ {
		// Even a creation's init code may call a public factory.
		if created := contracts[i : i+1]; isDirect && created[0] == crypto.CreateAddress(e.Sender, e.Nonce) {
			t.Created = withLatest(t.Created, created)
		} else {
			t.Indirect = withLatest(t.Indirect, created)
		}
	}
}

// Count is the part of Charge that changes the totals. A recovery calls only this and Remember.
func (r *Registry) Count(e *entry.Entry, gas uint64, growth *entry.Growth) {
	r.state.Version++
	added := growth.Added()
	if e.Rules == compat.Version1 {
		r.countInherited(e.Payer, growth.Clearable)
	}
	if t := r.team(e.Payer); t != nil {
		t.Total.Add(usageOf(gas, added))
		t.Charged = r.state.Version
	}
}

func usageOf(gas uint64, stateBytes int64) protocol.Usage {
	return protocol.Usage{Transactions: int64(min(gas, 1)), Gas: int64(gas), StateBytes: stateBytes}
}

// team returns the team that has a number as in entry.Entry.Payer, or nil.
func (r *Registry) team(number uint16) *record {
	if number == entry.NoPayer || int(number) > len(r.state.Teams) {
		return nil
	}
	return &r.state.Teams[number-1]
}

// CountRefusals takes a gateway's report, unless it has been applied before.
func (r *Registry) CountRefusals(report *protocol.RefusalReport, clockMs int64) {
	if last := r.state.Reports[report.Gateway]; last.Life == report.Life && report.Number <= last.Number {
		return
	}
	r.state.Reports[report.Gateway] = lastReport{report.Life, report.Number}
	r.state.Version++
	for _, part := range report.Teams {
		if t := r.team(r.NumberOf(part.Team)); t != nil {
			t.advance(clockMs)
			t.Total.Refused += part.Refused
			t.Current.Refused += part.Refused
			t.Charged = r.state.Version
		}
	}
}

// advance brings the parts that depend on time up to date.
func (t *record) advance(clockMs int64) {
	t.GasDebt.Drain(t.Team.Quota, clockMs-t.AtMs)
	t.GasDebt.Unlist(protocol.BurstSeconds * t.Team.Quota.GasPerSecond / listedDebts)
	switch clockMs/periodMs - t.AtMs/periodMs {
	case 0:
	case 1:
		t.Previous, t.Current = t.Current, protocol.Usage{}
	default:
		t.Previous, t.Current = protocol.Usage{}, protocol.Usage{}
	}
	t.AtMs = clockMs
}

// account works on a copy, since a read must not change the replicated state.
func (t record) account(clockMs int64) protocol.Account {
	t.GasDebt = t.GasDebt.Clone()
	t.advance(clockMs)
	t.Total.StateBytes = max(t.Total.StateBytes, 0)
	return protocol.Account{Team: t.Team.Name, Total: t.Total, Recent: t.Previous, GasDebt: t.GasDebt}
}
