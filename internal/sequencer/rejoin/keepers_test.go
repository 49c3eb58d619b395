package rejoin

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
	} // the others are silent, and g is given up. Each word is a group, or after an H the history nodes
	for kinds, waits := range map[string]bool{
		"w -": false, "l -": false, "e -": true, "b -": true, "- -": true, "-": true,
		"e e": false, "e b": false, "e g": false, "wee ---": false, "eee ---": true, "w e - -": true,
		"ll- ll-": true, "w w e -": true, // as history does not vouch
		"ll- ll- Hw": false, "w w e - Hw": false,
		"www --- Hwww": false, "www www Hww-": false, "www www H-": false, "www --- Hww-": false,
		"www ww- H-": true, "www --- He": true, "www www --- Hw--": true, "--- --- Hwww": true,
	} {
		var known []*peers.Member
		said, givenUp := map[string]*protocol.Testimony{}, map[string]bool{}
		for group, word := range strings.Fields(kinds) {
			n := cluster.Node{Role: cluster.Host, Group: entry.Group(group)}
			disks, isHistory := strings.CutPrefix(word, "H")
			if isHistory {
				n = cluster.Node{Role: cluster.History}
			}
			for _, disk := range disks {
				n.Name = fmt.Sprint(len(known))
				known = append(known, &peers.Member{Node: n})
				said[n.Name], givenUp[n.Name] = answers[disk], disk == 'g'
			}
		}
		if roll := callRoll(known, said, givenUp, end); (roll.silent != nil && !roll.vouchesForEnd()) != waits {
			t.Errorf("with %q, of which %v are silent, it waits: %t", kinds, namesOf(roll.silent), !waits)
		}
	}
}
