package sequencer

import (
	"context"
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/internal/sequencer/order"
	"weft.dev/weft/internal/sequencer/raftloop"
	"weft.dev/weft/internal/sequencer/roster"
)

func (s *sequencer) serveTeams() {
	serveRead(s, protocol.Teams, func(m *order.Machine, request *protocol.TeamsRequest) *protocol.TeamsReply {
		reply := m.Teams(request)
		reply.FullGroups = s.editor.FullGroups()
		return reply
	})
	protocol.ExportTeams.HandleInline(s.Env.Server, func(_ context.Context, _ *protocol.None, reply func(*protocol.TeamsExport, error)) {
		s.inbox.addRead(func(m *order.Machine, err error) {
			if err != nil {
				reply(nil, err)
				return
			}
			encode := m.ExportTeams()
			go func() { reply(encode(), nil) }() // the log must not wait for that
		})
	})
	protocol.ChangeTeam.HandleInline(s.Env.Server, s.changeTeam)
	protocol.ChangeSponsorship.HandleInline(s.Env.Server, func(ctx context.Context, request *protocol.Sponsorship, reply func(*protocol.TeamChanged, error)) {
		s.changeTeam(ctx, request.Change(), reply)
	})
	protocol.ReportRefusals.HandleInline(s.Env.Server, func(_ context.Context, report *protocol.RefusalReport, reply func(*protocol.None, error)) {
		s.submit(&protocol.SubmitRequest{Refusals: report}, func(_ *protocol.SubmitReply, err error) { reply(&protocol.None{}, err) })
	})
	protocol.Credited.HandleInline(s.Env.Server, s.peekCredited)
	protocol.ReportCredits.Handle(s.Env.Server, s.reportCredits)
	protocol.ForwardCredits.Handle(s.Env.Server, s.submitCredits)
	s.Env.OnScrape(s.collectTeams)
}

func (s *sequencer) changeTeam(ctx context.Context, change *protocol.TeamChange, reply func(*protocol.TeamChanged, error)) {
	if !s.inbox.isOpen() {
		reply(nil, raftloop.ErrNotLeader)
		return
	}
	ended := roster.Audit(s.Env.Log, rpc.DescribeCaller(ctx), describeTeamChange(change))
	s.submit(&protocol.SubmitRequest{Team: change}, func(applied *protocol.SubmitReply, err error) {
		if err == nil && applied.Team.Refusal != "" {
			err = rpc.Errorf(rpc.Invalid, "%s", applied.Team.Refusal)
		}
		if err != nil {
			go ended(err) // the log must not wait for a line to be written
			reply(nil, err)
		} else {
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
	ctx, cancel := context.WithTimeout(s.Ctx, time.Second)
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

func (s *sequencer) peekCredited(_ context.Context, request *protocol.CreditedRequest, reply func(*protocol.CreditedReply, error)) {
	if s.feed.IsEmpty() { // it may still be replaying records of version 1, whose machine answers no reads
		reply(nil, rpc.Errorf(rpc.NotReady, "%s has yet to apply the log", s.Env.Self.Name))
	} else if err := s.peek(func(m *order.Machine, _ error) { reply(m.Credited(request), nil) }); err != nil {
		reply(nil, err)
	}
}

func (s *sequencer) reportCredits(ctx context.Context, report *protocol.CreditReport) (*protocol.None, error) {
	reply, err := s.submitCredits(ctx, report)
	if rpc.CodeOf(err) == rpc.NotLeader {
		ctx, cancel := context.WithTimeout(ctx, protocol.StandbyCreditsEvery) // the host then turns to another sequencer
		defer cancel()
		reply, _, err = peers.AskLeader(ctx, s.Env.Network, protocol.ForwardCredits, report)
	}
	return reply, err
}

func (s *sequencer) submitCredits(ctx context.Context, report *protocol.CreditReport) (*protocol.None, error) {
	return rpc.Wait(ctx, func(done func(*protocol.None, error)) {
		s.submit(&protocol.SubmitRequest{Credits: report}, func(_ *protocol.SubmitReply, err error) { done(&protocol.None{}, err) })
	})
}

// describeTeamChange names keys by the first bytes of their hashes.
func describeTeamChange(c *protocol.TeamChange) string {
	words := []string{map[bool]string{true: "add", false: "change"}[c.Add] + " team " + c.Name}
	say := func(format string, value any) { words = append(words, fmt.Sprintf(format, value)) }
	for i, quota := range []*int64{c.GasPerSecond, c.StateBytes, c.CallsPerSecond} {
		if quota != nil {
			say([]string{"gas %d", "state %d", "calls %d"}[i], *quota)
		}
	}
	if c.Deploy != nil {
		say("deploy %t", *c.Deploy)
	}
	for _, key := range c.NewKeys {
		say("new key %x", key[:4])
	}
	for _, key := range c.RevokedKeys {
		say("revoke key %x", key[:4])
	}
	for _, contract := range c.Sponsor {
		say("sponsor %v", contract)
	}
	for _, contract := range c.Unsponsor {
		say("stop sponsoring %v", contract)
	}
	if v := c.Voucher; v != nil {
		words = append(words, fmt.Sprintf("sponsor the sender %v with %d gas until %d", v.Sender, v.Gas, v.Until))
	}
	if c.ByTeam {
		words = append(words, "at the team's own request")
	}
	return strings.Join(words, ", ")
}
