package sequencer

import (
	"fmt"
	"strings"

	"weft.dev/weft/internal/model/protocol"
)

// audit logs that somebody is making a change, and returns a function that logs its end. The first line is written
// before the change is proposed, so there is a line for every change, even if this node dies before it has heard the outcome.
func (s *sequencer) audit(by string, deeds ...string) (ended func(error)) {
	for _, deed := range deeds {
		s.env.Log.Info("audit", "by", by, "change", deed)
	}
	return func(err error) {
		if err != nil {
			s.env.Log.Info("audit", "by", by, "change", strings.Join(deeds, "; "), "unconfirmed", err)
		}
	}
}

func describeNodeChange(request *protocol.ChangeRequest) (deeds []string) {
	if request.RevokeOperators {
		return []string{"revoke the earlier certificates of the operator"}
	}
	if request.Remove != "" {
		deeds = append(deeds, "remove "+request.Remove+map[bool]string{true: " by force"}[request.Force])
	}
	for _, n := range request.Add {
		deeds = append(deeds, fmt.Sprintf("add %s at %s in zone '%s'", n.Name, n.Addr, n.Zone))
	}
	return deeds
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
	if c.ByTeam {
		words = append(words, "at the team's own request")
	}
	return strings.Join(words, ", ")
}
