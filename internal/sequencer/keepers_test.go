package sequencer

import (
	"fmt"
	"strings"
	"testing"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/peers"
)

func TestOnlyKeepersThatFollowedTheLogToItsEndVouchForIt(t *testing.T) {
	end := protocol.Proof{Log: 7, Seq: 9000, Block: 9000, Position: 50}
	answers := map[rune]*protocol.Testimony{
		'w': {Proof: end, Followed: &protocol.Proof{Log: 7, Seq: 8990, Block: 8990, Position: 45}}, // whole, after a loss of power
		'i': {Proof: protocol.Proof{Log: 7, Seq: 10, Block: 10, Position: 50}},                     // an earlier release's, in an idle network
		'e': {Proof: end, Followed: &protocol.Proof{}},                                             // empty
		'b': {Proof: protocol.Proof{Log: 7}},                                                       // empty, under an earlier release
		'o': {Proof: end, Followed: &protocol.Proof{Log: 7, Seq: 10, Block: 10, Position: 5}},      // old
	} // the others are silent, and g is given up
	for groups, waits := range map[string]bool{
		"w -": false, "i -": false, "e -": true, "b -": true, "o -": true, "- -": true,
		"e e": false, "e o": false, "e g": false, "wee ---": false, "eee ---": true, "w e - -": true, "w w e -": false,
	} {
		var known []*peers.Member
		said, givenUp := map[string]*protocol.Testimony{}, map[string]bool{}
		for group, hosts := range strings.Fields(groups) {
			for _, disk := range hosts {
				name := fmt.Sprint(len(known))
				known = append(known, &peers.Member{Node: cluster.Node{Name: name, Role: cluster.Host, Group: entry.Group(group)}})
				said[name], givenUp[name] = answers[disk], disk == 'g'
			}
		}
		if silent := awaited(known, said, givenUp, end); (silent != nil) != waits {
			t.Errorf("with the groups %q, it waits for %v", groups, namesOf(silent))
		}
	}
}
