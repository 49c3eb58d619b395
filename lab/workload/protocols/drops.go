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
	var held holdings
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
		held.add(h)
	}
	byHolder := func(method string) func() {
		return func() {
			if len(held) == 0 {
				mint()
				return
			}
			h := held.takeAny(s.random)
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

// coldDrops is how many collections layColdDrops deploys. After the last, the first has its turn again.
const coldDrops = 40

// layColdDrops has collections that sell their own items. Nothing touches one between its deployment and its turn, when all buyers come at once.
func layColdDrops(m market) traffic {
	code, till := m.code.get("OpenEdition"), m.deploy(stageTokens, m.code.get("Till").Deploy(m.dollar.address))
	var drops []common.Address
	for n := range coldDrops {
		drops = append(drops, m.deploy(stageTokens, code.Deploy(fmt.Sprint("Drop ", n), till, number(n%2*25e6))))
	}
	m.landmark("mint", drops[0])
	users := m.users(2)
	for _, user := range users {
		m.dollar.give(m.address(user), till)
	}
	return func(s *stream) func() {
		var held holdings
		user := m.picker(s, users)
		return func() {
			if len(held) > 0 && s.chance(0.1) {
				h := held.takeAny(s.random)
				s.send(h.user, drops[h.drop], 500_000, code.Call("gift", m.address(users[user()])))
				return
			}
			h := holding{users[user()], int(s.now/dropEvery) % coldDrops}
			s.send(h.user, drops[h.drop], 1_000_000, code.Call("mint", number(1+s.IntN(3))))
			held.add(h)
		}
	}
}

type holding struct{ user, drop int }

// holdings are the latest items that have been minted, and not yet given away.
type holdings []holding

func (all *holdings) add(h holding) {
	if *all = append(*all, h); len(*all) > 20_000 {
		*all = (*all)[1:]
	}
}

func (all *holdings) takeAny(r random) holding {
	i := r.IntN(len(*all))
	h := (*all)[i]
	(*all)[i], *all = (*all)[0], (*all)[1:]
	return h
}
