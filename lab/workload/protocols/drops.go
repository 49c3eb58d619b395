package protocols

import (
	"fmt"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/lab/contracts"
)

const (
	dropEvery   = 3 * time.Second
	dropNotice  = time.Second // a drop is launched this long before its minting opens
	walletLimit = 20
	oldDrops    = 2 // the setup launches the first that opens, and one before it
)

// A clone's creation code is these two with the implementation's address between them, as in EIP-1167.
var clonePrefix, cloneSuffix = common.FromHex("3d602d80600a3d3981f3363d3d373d3d3d363d73"), common.FromHex("5af43d82803e903d91602b57fd5bf3")

// launchpad sells the items of one drop after another.
type launchpad struct {
	market
	padCode, dropCode *contracts.Artifact
	pad               common.Address
	creator           *script
}

func layDrops(m market) traffic {
	l := &launchpad{market: m, padCode: m.code.get("Launchpad"), dropCode: m.code.get("Drop"), creator: m.script(stageTokens)}
	l.pad = l.creator.deploy(l.padCode.Deploy(m.dollar.address))
	var old []common.Address
	for n := range oldDrops {
		l.creator.call(l.pad, l.launch(n))
		old = append(old, l.drop(n))
	}
	m.landmark("mint", l.pad)
	users := m.users(2)
	for _, user := range users {
		m.dollar.give(m.address(user), l.pad)
	}
	return func(s *stream) func() { return l.traffic(s, users, slices.Clone(old)) }
}

// launch is the call that launches the nth drop. Every other one is free.
func (l *launchpad) launch(n int) []byte {
	return l.padCode.Call("launch", common.BigToHash(number(n)), fmt.Sprint("Drop ", n), uint64(n%2*25e6), uint32(walletLimit))
}

// drop returns the nth drop's address.
func (l *launchpad) drop(n int) common.Address {
	code := slices.Concat(clonePrefix, crypto.CreateAddress(l.pad, 1).Bytes(), cloneSuffix)
	return crypto.CreateAddress2(l.pad, hashWords(l.creator.address[:], number(n).Bytes()), crypto.Keccak256(code))
}

func (l *launchpad) traffic(s *stream, users []int, drops []common.Address) func() {
	type holding struct{ user, drop int }
	var holdings []holding // of items that have been minted and not yet given away
	user := l.picker(s, users)
	openAt := func(t time.Duration) int { return oldDrops - 1 + int(t/dropEvery) }
	mint := func() {
		h, count := holding{users[user()], min(openAt(s.now), len(drops)-1)}, 1
		if s.chance(0.1) {
			h.drop--
		}
		if s.chance(0.15) {
			count += 1 + s.IntN(3)
		}
		s.send(h.user, l.pad, 1_000_000, l.padCode.Call("mint", drops[h.drop], number(count)))
		if holdings = append(holdings, h); len(holdings) > 20_000 {
			holdings = holdings[1:]
		}
	}
	byHolder := func(method string) func() {
		return func() {
			if len(holdings) == 0 {
				mint()
				return
			}
			i := s.IntN(len(holdings))
			h := holdings[i]
			holdings[i], holdings = holdings[0], holdings[1:]
			s.send(h.user, drops[h.drop], 500_000, l.dropCode.Call(method, l.address(users[user()])))
		}
	}
	draw := s.mix(share{82, mint}, share{14, byHolder("gift")}, share{4, byHolder("delegate")})
	return func() {
		if n := len(drops); n <= openAt(s.now+dropNotice) {
			drops = append(drops, l.drop(n))
			s.send(l.creator.account, l.pad, 500_000, l.launch(n))
		} else {
			draw()
		}
	}
}
