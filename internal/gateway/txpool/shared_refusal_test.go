package txpool_test

import (
	"strings"
	"testing"
	"time"

	"weft.dev/weft/internal/model/protocol"
)

func TestAQuotasRefusalIsOnlyForItsOwnClient(t *testing.T) {
	n := start(t, setup{})
	g, tx := n.gateways[0], n.newAccount().into(0, 0)
	g.quota = &protocol.Refusal{Message: "quota exceeded: team secret has added 1000 bytes"}
	all := []*submission{g.takeFrom("secret", tx), g.takeFrom(keyless, tx), g.takeFrom("secret", tx)}
	g.holdAnswers[nonces] = true
	n.pass(promptly)
	all = append(all, g.takeFrom("another team", tx)) // too late for that question to the log
	g.holdAnswers[nonces] = false

	for _, s := range all {
		if s.request.Client == "secret" {
			s.isRefused(time.Second, g.quota.Message)
		} else if s.isRefused(time.Second, "try again"); !s.refusal().Retry || strings.Contains(s.err.Error(), "secret") {
			t.Errorf("%s was told %+v", s.request.Client, *s.refusal())
		}
	}
	g.quota = nil
	g.takeFrom(keyless, tx).runs(promptly)
	n.isLeftEmpty()
}
