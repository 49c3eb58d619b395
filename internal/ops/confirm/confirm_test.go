package confirm_test

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/confirm"
	"weft.dev/weft/internal/platform/certs"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/health"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/node/nodetest"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/rpc"
)

const asker = "host-0-0"

var doubt = node.Question{Topic: "store", Unknown: "whether its store is its own", Risk: "it serves another's state", Instead: "start a replica"}

func idle(ctx context.Context, _ *node.Env) error {
	<-ctx.Done()
	return nil
}

// start runs one node, and no sequencer.
func start(t *testing.T) (*nodetest.Cluster, *node.Env, *peers.Network) {
	c := nodetest.New(t, cluster.Shape{Gateways: 1})
	return c, c.Start(asker, idle), c.Dial(certs.Operator)
}

func onlyQuestion(t *testing.T, n *peers.Network) health.Question {
	t.Helper()
	asked, _ := health.Questions(n.Members())
	if len(asked) != 1 {
		t.Fatalf("the open questions are %+v", asked)
	}
	return asked[0]
}

func TestAQuestionShowsUntilItIsAnswered(t *testing.T) {
	if clocktest.Run(t, TestAQuestionShowsUntilItIsAnswered) {
		return
	}
	_, env, operator := start(t)
	if env.Confirmed(doubt) {
		t.Fatal("a question has answered itself")
	}
	q := onlyQuestion(t, operator)
	report := health.NewMonitor(operator).Look()
	if first := report.Problems[0]; !first.Severe || !strings.Contains(first.Text, "weft confirm "+q.ID) || !slices.Equal(report.Questions, []health.Question{q}) {
		t.Errorf("the status has %+v and %+v", report.Problems, report.Questions)
	}
	if env.Confirmed(doubt) || onlyQuestion(t, operator) != q {
		t.Error("asking again has changed the question")
	}
	if err := confirm.Answer(t.Context(), operator, q); err != nil || !env.Confirmed(doubt) || env.Questions() != nil {
		t.Errorf("after the answer: %v, %+v", err, env.Questions())
	}
}

func TestAnAnswerNeverCountsForALaterQuestion(t *testing.T) {
	if clocktest.Run(t, TestAnAnswerNeverCountsForALaterQuestion) {
		return
	}
	c, env, operator := start(t)
	other := doubt
	other.Unknown = "whether its archive is its own"
	for _, then := range []struct {
		what string
		asks node.Question
		do   func()
	}{
		{"withdrawn and asked again", doubt, func() { env.Withdraw(doubt.Topic) }},
		{"replaced", other, func() {}},
		{"asked again after a restart", doubt, func() { c.Stop(asker); env = c.Start(asker, idle) }},
	} {
		env.Ask(doubt)
		earlier := onlyQuestion(t, operator)
		then.do()
		env.Ask(then.asks)
		if err := confirm.Answer(t.Context(), operator, earlier); !errors.Is(err, confirm.ErrNotAsked) || env.Confirmed(then.asks) {
			t.Errorf("%s: the earlier question's answer gets %v", then.what, err)
		}
	}
	if err := confirm.Answer(t.Context(), operator, onlyQuestion(t, operator)); err != nil || env.Confirmed(other) {
		t.Errorf("an answer that was taken (%v) counts for the next question too", err)
	}
}

func TestOnlyTheOperatorAnswers(t *testing.T) {
	if clocktest.Run(t, TestOnlyTheOperatorAnswers) {
		return
	}
	c, env, operator := start(t)
	env.Ask(doubt)
	for _, caller := range []string{"gateway-0", "sequencer-0"} {
		if err := confirm.Answer(t.Context(), c.Dial(caller), onlyQuestion(t, operator)); rpc.CodeOf(err) != rpc.Denied || env.Confirmed(doubt) {
			t.Errorf("the answer of %s gets %v", caller, err)
		}
	}
}

func TestARefusedAnswerLeavesTheQuestionOpen(t *testing.T) {
	if clocktest.Run(t, TestARefusedAnswerLeavesTheQuestionOpen) {
		return
	}
	_, env, operator := start(t)
	q := doubt
	q.Accept = func(context.Context, *protocol.Answer) error { return rpc.Errorf(rpc.Invalid, "that can't be") }
	env.Ask(q)
	if err := confirm.Answer(t.Context(), operator, onlyQuestion(t, operator)); rpc.CodeOf(err) != rpc.Invalid || env.Confirmed(q) {
		t.Errorf("the answer gets %v", err)
	}
}

func TestAnUnknownIDConfirmsNothing(t *testing.T) {
	if found, err := confirm.Find([]health.Question{{ID: "open"}}, []string{"open", "typo"}); err == nil || found != nil {
		t.Errorf("got %+v, %v", found, err)
	}
}

func TestConfirmingTheTimeSaysWhatHasKeptItWaiting(t *testing.T) {
	if clocktest.Run(t, TestConfirmingTheTimeSaysWhatHasKeptItWaiting) {
		return
	}
	c := nodetest.New(t, cluster.Shape{Gateways: 1})
	c.DoubtsLogEnd = true
	env, operator := c.Start("sequencer-0", idle), c.Dial(certs.Operator)
	refuse := func(context.Context, *protocol.Answer) error {
		return rpc.Errorf(rpc.NotReady, "it needs certs/ca.key")
	}
	for want, q := range map[string]node.Question{
		"it needs certs/ca.key": {Topic: protocol.TopicTime, Accept: refuse},
		`see "weft confirm"`:    {Topic: protocol.TopicLogEnd},
	} {
		env.Ask(q)
		ctx, cancel := context.WithTimeout(t.Context(), confirm.Patience)
		_, err := confirm.Time(ctx, operator)
		if cancel(); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("with a question on %s: got %v, want %q", q.Topic, err, want)
		}
		env.Withdraw(q.Topic)
	}
}
