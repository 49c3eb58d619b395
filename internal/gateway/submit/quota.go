package submit

import (
	"context"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/gateway/identity"
	"weft.dev/weft/internal/gateway/quota"
)

// WithQuotas has Receive hold clients to their quotas.
func (p *Pipeline) WithQuotas(meter *quota.Meter) *Pipeline {
	p.quotas = meter
	return p
}

// overQuota refuses the send if its client may not make it, unless it is a duplicate.
func (s *send) overQuota(ctx context.Context) bool {
	if s.quotas == nil || s.Pending(s.tx.Hash) != nil {
		return false
	}
	err := s.quotas.Admit(identity.Of(ctx), quota.Use{Deploys: s.tx.To == nil})
	if err != nil {
		s.unlessLogged(func(uint64) { s.end(Result{}, err) })
	}
	return err != nil
}

// charging charges the client for the outcome that it is given.
func (p *Pipeline) charging(ctx context.Context, done answer) answer {
	if p.quotas == nil {
		return done
	}
	return func(tx *evm.Tx, result Result, err error) {
		p.quotas.Charge(identity.Of(ctx), quota.Use{}, quota.UseOf(result.Outcome))
		done(tx, result, err)
	}
}
