package teams

import (
	"errors"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
)

const (
	maxVouchersOfTeam, maxVouchers = 10_000, 100_000
	// longestVoucherSeconds also turns away a time in milliseconds.
	longestVoucherSeconds = 10 * 365 * 24 * 3600
	// A voucher that has ended is kept for at least keptVoucherSeconds, so that gateways which keep up need never read the whole list.
	keptVoucherSeconds = 10
)

type voucherKey struct {
	team   uint16
	sender common.Address
}

// Vouch sets a team's voucher for a sender, or else changes nothing. now is the log's time in Unix seconds.
// A voucher that is in force keeps its use, so the same request may come twice.
//
// It changes none of the team's settings, which batches and replies repeat whole.
func (r *Registry) Vouch(team string, terms *protocol.VoucherTerms, now int64) *protocol.TeamChanged {
	r.sweepVouchers(now)
	k := voucherKey{r.NumberOf(team), terms.Sender}
	i, known := r.vouchers[k]
	var err error
	switch {
	case k.team == 0 || team == cluster.Anonymous:
		err = fmt.Errorf("there is no team %q that could sponsor a sender", team)
	case terms.Gas < 0:
		err = errors.New("that is too much gas: the most is 2^63 - 1")
	case terms.Gas == 0 && !known:
		return &protocol.TeamChanged{Version: r.state.Version}
	case terms.Gas == 0:
	case terms.Until <= now || terms.Until > now+longestVoucherSeconds:
		err = fmt.Errorf("until must be in Unix seconds, after the log's time, %d, and within ten years", now)
	case known:
	case r.voucherCounts[k.team] >= maxVouchersOfTeam:
		err = fmt.Errorf("a team sponsors at most %d senders at a time", maxVouchersOfTeam)
	case len(r.state.Vouchers) >= maxVouchers:
		err = fmt.Errorf("a network has at most %d sponsored senders at a time", maxVouchers)
	default:
		i, r.state.Vouchers = len(r.state.Vouchers), append(r.state.Vouchers, protocol.Voucher{Team: k.team})
		r.vouchers[k] = i
		r.voucherCounts[k.team]++
	}
	if err != nil {
		return &protocol.TeamChanged{Refusal: err.Error()}
	}
	v, next := &r.state.Vouchers[i], *terms
	if next.Gas == 0 {
		next.Until = min(v.Terms.Until, now)
	} else if !v.Terms.HoldsAt(now) {
		v.Used = 0
	}
	r.state.Version++
	v.Terms, v.Version, r.state.Vouched = next, r.state.Version, r.state.Version
	return &protocol.TeamChanged{Version: r.state.Version}
}

// chargeVoucher counts gas that a team has paid for a client without a key. The state's version is that of this charge.
func (r *Registry) chargeVoucher(team uint16, sender common.Address, gas int64) {
	if i, known := r.vouchers[voucherKey{team, sender}]; known {
		v := &r.state.Vouchers[i]
		v.Used, v.Version, r.state.Vouched = v.Used+gas, r.state.Version, r.state.Version
	}
}

// sweepVouchers forgets those that ended a while ago. It looks only now and then.
func (r *Registry) sweepVouchers(now int64) {
	if now < r.state.SweptAt+keptVoucherSeconds {
		return
	}
	before := len(r.state.Vouchers)
	r.state.SweptAt, r.state.Vouchers = now, slices.DeleteFunc(r.state.Vouchers, func(v protocol.Voucher) bool {
		isOver := v.Terms.Until+keptVoucherSeconds <= now
		if isOver {
			r.state.Swept = max(r.state.Swept, v.Version)
			delete(r.vouchers, voucherKey{v.Team, v.Terms.Sender})
		}
		return isOver
	})
	if len(r.state.Vouchers) < before {
		r.indexVouchers()
	}
}

// indexVouchers needs a map that has no other vouchers than the list.
func (r *Registry) indexVouchers() {
	r.voucherCounts = map[uint16]int{}
	for i, v := range r.state.Vouchers {
		r.vouchers[voucherKey{v.Team, v.Terms.Sender}] = i
		r.voucherCounts[v.Team]++
	}
}

// vouchersAfter returns those that have changed after a version. If one of them has been forgotten, it returns all.
func (r *Registry) vouchersAfter(version uint64) (changed []protocol.Voucher, areAll bool) {
	if version == 0 || version < r.state.Swept {
		return slices.Clone(r.state.Vouchers), true
	}
	for i := 0; version < r.state.Vouched && i < len(r.state.Vouchers); i++ {
		if v := &r.state.Vouchers[i]; v.Version > version {
			changed = append(changed, *v)
		}
	}
	return changed, false
}
