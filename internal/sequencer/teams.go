package sequencer

import (
	"context"
	"math"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/internal/sequencer/order"
)

func (s *sequencer) serveTeams() {
	serveRead(s, protocol.Teams, (*order.Machine).Teams)
	protocol.ExportTeams.HandleInline(s.env.Server, func(_ context.Context, _ *protocol.None, reply func(*protocol.TeamsExport, error)) {
		s.inbox.addRead(func(m *order.Machine, err error) {
			if err != nil {
				reply(nil, err)
				return
			}
			encode := m.ExportTeams()
			go func() { reply(encode(), nil) }() // the log must not wait for that
		})
	})
	protocol.ChangeTeam.HandleInline(s.env.Server, s.changeTeam)
	protocol.ChangeSponsorship.HandleInline(s.env.Server, func(ctx context.Context, request *protocol.Sponsorship, reply func(*protocol.TeamChanged, error)) {
		s.changeTeam(ctx, request.Change(), reply)
	})
	protocol.ReportRefusals.HandleInline(s.env.Server, func(_ context.Context, report *protocol.RefusalReport, reply func(*protocol.None, error)) {
		s.submit(&protocol.SubmitRequest{Refusals: report}, func(_ *protocol.SubmitReply, err error) { reply(&protocol.None{}, err) })
	})
	serveRead(s, protocol.Credited, (*order.Machine).Credited)
	protocol.ReportCredits.HandleInline(s.env.Server, func(_ context.Context, report *protocol.CreditReport, reply func(*protocol.None, error)) {
		s.submit(&protocol.SubmitRequest{Credits: report}, func(_ *protocol.SubmitReply, err error) { reply(&protocol.None{}, err) })
	})
	s.env.OnScrape(s.collectTeams)
}

func (s *sequencer) changeTeam(_ context.Context, change *protocol.TeamChange, reply func(*protocol.TeamChanged, error)) {
	s.submit(&protocol.SubmitRequest{Team: change}, func(applied *protocol.SubmitReply, err error) {
		switch {
		case err != nil:
			reply(nil, err)
		case applied.Team.Refusal != "":
			reply(nil, rpc.Errorf(rpc.Invalid, "%s", applied.Team.Refusal))
		default:
			reply(applied.Team, nil)
		}
	})
}

func teamMetric(name, help string) *prometheus.Desc {
	return prometheus.NewDesc(name, help, []string{"team"}, nil)
}

var (
	teamTransactions = teamMetric("weft_team_transactions_total", "Transactions that were charged to the team.")
	teamRefused      = teamMetric("weft_team_refused_total", "Submissions that the team's quota turned away.")
	// It is a gauge, as dashboards of the first release expect.
	teamGas        = teamMetric("weft_team_gas", "Gas charged to the team so far. Take its deriv().")
	teamState      = teamMetric("weft_team_state_bytes", "State that the team has added, less what has been cleared of it.")
	teamStateQuota = teamMetric("weft_team_state_quota_bytes", "The team's quota of state; infinite if it has none.")
)

// collectTeams exports the accounts from the leader alone, so that thousands of teams are scraped once.
func (s *sequencer) collectTeams(metrics chan<- prometheus.Metric) {
	ctx, cancel := context.WithTimeout(s.ctx, time.Second)
	defer cancel()
	all, err := rpc.Wait(ctx, func(done func(*protocol.TeamsReply, error)) {
		s.inbox.addRead(func(m *order.Machine, err error) {
			if err != nil {
				done(nil, err)
			} else {
				done(m.Teams(&protocol.TeamsRequest{}), nil)
			}
		})
	})
	if err != nil {
		return
	}
	for _, a := range all.Accounts {
		metrics <- prometheus.MustNewConstMetric(teamTransactions, prometheus.CounterValue, float64(a.Total.Transactions), a.Team)
		metrics <- prometheus.MustNewConstMetric(teamRefused, prometheus.CounterValue, float64(a.Total.Refused), a.Team)
		metrics <- prometheus.MustNewConstMetric(teamGas, prometheus.GaugeValue, float64(a.Total.Gas), a.Team)
		metrics <- prometheus.MustNewConstMetric(teamState, prometheus.GaugeValue, float64(a.Total.StateBytes), a.Team)
	}
	for _, t := range all.Teams {
		quota := float64(t.Quota.StateBytes)
		if t.Quota.StateBytes == cluster.Unlimited {
			quota = math.Inf(1)
		}
		metrics <- prometheus.MustNewConstMetric(teamStateQuota, prometheus.GaugeValue, quota, t.Name)
	}
}
