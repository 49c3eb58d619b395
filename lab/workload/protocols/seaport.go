package protocols

import (
	"fmt"
	"math/big"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"

	"weft.dev/weft/lab/contracts"
)

const (
	firstHolders = 128     // of a collection; as many as its constructor has gas for
	itemsEach    = 1 << 24 // so that no holder sells out
	etherBuyers  = 4096    // the busiest users pay in native value
	nftBots      = 12
	fillGas      = 400_000
)

// seaport is Seaport 1.6, a conduit through which it moves tokens, and the collections that trade there.
type seaport struct {
	market
	portCode, itemCode *contracts.Artifact
	port, conduit      common.Address
	conduitKey, domain common.Hash
	treasury           common.Address // gets a fee from every sale
	wrappedEther       *token
	collections        []collection
}

type collection struct {
	address, creator common.Address // the creator gets a royalty from every sale
	currency         *token
	dollars          float64 // about what an item costs
	holders          []int
}

// An nft is one item of a collection.
type nft struct{ collection, id, owner int }

// laySeaport has users who buy listed items and accept bids, and bots that bid, cancel and race each other for the cheapest item.
func laySeaport(m market) traffic {
	users, bots := m.users(4), m.newAccounts(nftBots)
	p := deploySeaport(m, users)
	for _, account := range append(users, bots...) {
		m.dollar.give(m.address(account), p.conduit)
		p.wrappedEther.give(m.address(account), p.conduit)
	}
	m.load.Payers = append(m.load.Payers, users[:min(len(users), etherBuyers)]...)
	return func(s *stream) func() {
		t := &nftTrading{
			seaport: p, stream: s, bots: bots, bot: m.picker(s, bots), holder: s.zipf(firstHolders, 8),
			shelves: make([]shelf, len(p.collections)), approved: map[[2]int]bool{},
		}
		user, busy := m.picker(s, users), s.zipf(len(p.collections), 2)
		buyer := func() (account int, native bool) {
			i := user()
			return users[i], i < etherBuyers && !m.NoValue
		}
		return s.mix(
			share{38, func() { t.buy(busy(), buyer) }},
			share{8, func() { t.sweep(busy(), buyer) }},
			share{24, func() { t.acceptBid(busy()) }},
			share{9, func() { t.snipe(busy(), bots[t.bot()]) }},
			share{20, s.bursts(func(count int) { // one bot withdraws its bids and buys, collection after collection
				bot := bots[t.bot()]
				for range count {
					if s.chance(0.7) {
						t.cancelBids(busy(), bot)
					} else {
						t.buy(busy(), func() (int, bool) { return bot, false })
					}
				}
			})},
			share{1, func() { // one of the users who sell nothing cancels all its orders at once
				s.send(users[len(users)-1-s.IntN(len(users)/10)], p.port, 100_000, p.portCode.Call("incrementCounter"))
			}},
		)
	}
}

func deploySeaport(m market, users []int) *seaport {
	p := &seaport{
		market: m, portCode: m.code.get("Seaport"), itemCode: m.code.get("Collection"),
		wrappedEther: m.tokens(2)[1], treasury: m.address(m.newAccount()),
	}
	admin, controllerCode := m.script(stageTokens), m.code.get("LocalConduitController")
	controller := admin.deploy(controllerCode.Deploy())
	p.port = admin.deploy(p.portCode.Deploy(controller))
	p.domain = hashWords(seaportDomainType, crypto.Keccak256([]byte("Seaport")), crypto.Keccak256([]byte("1.6")), m.chainID(), p.port[:])
	copy(p.conduitKey[:], admin.address[:])
	p.conduit = crypto.CreateAddress2(controller, p.conduitKey, crypto.Keccak256(m.code.get("Conduit").InitCode))
	admin.call(controller, controllerCode.Call("createConduit", p.conduitKey, admin.address))
	admin.call(controller, controllerCode.Call("updateChannel", p.conduit, p.port, true))
	m.landmark("order-book", p.port)

	sellers := users[:len(users)-len(users)/10] // the others raise their counters, which voids all that they have signed
	for i := range max(m.contracts/25, 4) {
		c := collection{creator: m.address(m.newAccount()), currency: p.wrappedEther, dollars: m.around(200)}
		if i%4 == 1 {
			c.currency = m.dollar
		}
		var holders []common.Address
		for j := range firstHolders {
			c.holders = append(c.holders, sellers[(i*firstHolders/2+j)%len(sellers)])
			holders = append(holders, m.address(c.holders[j]))
		}
		creator := m.script(stageTokens)
		creator.add(Call{Gas: params.MaxTxGas, Data: p.itemCode.Deploy(fmt.Sprint("C", i), holders, big.NewInt(itemsEach), p.conduit)})
		c.address = crypto.CreateAddress(creator.address, 0)
		p.collections = append(p.collections, c)
	}
	m.deployed += 1 + len(p.collections)
	m.landmark("mint", p.collections[0].address)
	return p
}
