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

func TestOnlyKeepersThatHaveTheirDisksVouchForTheLog(t *testing.T) {
	end := protocol.Proof{Log: 7, Seq: 9000, Block: 9000, Position: 50}
	answers := map[rune]*protocol.Testimony{
		'w': {Proof: end},                                                     // whole
		'l': {Proof: protocol.Proof{Log: 7, Seq: 10, Block: 10, Position: 5}}, // it lost power long before the sequencers did
		'e': {Proof: end, Blank: true},                                        // empty
		'b': {Proof: protocol.Proof{Log: 7}},                                  // empty, under an earlier release
	} // the others are silent, and g is given up
	for groups, waits := range map[string]bool{
		"w -": false, "l -": false, "e -": true, "b -": true, "ll- ll-": false, "- -": true,
		"e e": false, "e b": false, "e g": false, "wee ---": false, "eee ---": true, "w e - -": true, "w w e -": false,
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
