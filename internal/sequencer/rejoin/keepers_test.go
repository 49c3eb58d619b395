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
		'b': {Proof: protocol.Proof{Log: 7}},                                  // empty, and stopped just after a leader had answered it
		'm': {Proof: end, Blank: true, Recalled: end, RecalledMs: 1},          // empty, on a machine that has kept running
		'c': {Proof: end, Blank: true, Recalled: end},                         // empty, and its machine remembers only what it has copied since
	} // the others are silent, and g is given up. Each word is a group, or after an H the history nodes
	for kinds, waits := range map[string]bool{
		"w m": false, "w c": true, "w w": false, "w- w": false, "l- w": false, "we w": false, "w g": false, "www www Hww-": false,
		"w -": true, "l -": true, "e -": true, "b -": true, "- -": true, "-": true,
		"e e": true, "e b": true, "e g": true, "w ee": true, "w w He": true, // though nobody is silent
		"wee ---": true, "eee ---": true, "w e - -": true, "w w e -": true, "w w e - Hw": true, "w e- Hw": true,
		"ll- ll-": true, "w-- w-- Hw--": true, "w-- w-- w-- Hw": true, // as too few of history, or of all, vouch
		"ll- ll- Hw": false, "ww- ww- Hww-": false,
		"www --- Hwww": true, "www www H-": true, "www --- Hww-": true,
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
		if roll := callRoll(known, said, givenUp, end); (roll.awaited() != nil) != waits {
			t.Errorf("with %q, of which %v are silent, it waits: %t", kinds, namesOf(roll.silent), !waits)
		}
	}
}
