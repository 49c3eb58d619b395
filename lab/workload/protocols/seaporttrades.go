package protocols

import (
	"math/big"

	"github.com/ethereum/go-ethereum/common"
)

const keptPurchases = 10_000 // the most that wait to be sold again

// nftTrading is what a load on Seaport remembers while it is drawn.
type nftTrading struct {
	*seaport
	*stream
	bots        []int
	bot, holder func() int
	shelves     []shelf         // by collection
	approved    map[[2]int]bool // an account and a collection, if the account approved the conduit during the load
	orders      int
}

// A shelf is what is on offer in one collection.
type shelf struct {
	sold   [firstHolders]int // how many items each first holder has parted with
	floor  *order            // the cheapest listing, which several may try to buy
	bid    *order            // the best bid, which several fill in parts
	filled int
	bought []nft // by buyers who had no rival, so that it is sure whose they are
}

// unsold returns an item that its first holder still has, and won't return it again.
func (t *nftTrading) unsold(c int) nft {
	h, sold := t.holder(), &t.shelves[c].sold
	sold[h]++
	return nft{c, h*itemsEach + sold[h], t.collections[c].holders[h]}
}

func (t *nftTrading) newOrder(c, signer int) *order {
	t.orders++
	collection := &t.collections[c]
	return &order{collection: collection, signer: signer, salt: t.orders, currency: collection.currency, dollars: collection.dollars * (0.8 + 0.4*t.stream.Float64())}
}

func (t *nftTrading) list(c int, native bool) *order {
	item := t.unsold(c)
	o := t.newOrder(c, item.owner)
	if o.item = item.id; native {
		o.currency = nil
	}
	return o
}

// takeFloor returns the cheapest listing. One time in four the next buyer has not yet seen that it is gone.
func (t *nftTrading) takeFloor(c int) *order {
	floor := t.shelves[c].floor
	if floor == nil {
		floor = t.list(c, false)
	}
	if t.shelves[c].floor = nil; t.stream.chance(0.25) {
		t.shelves[c].floor = floor
	}
	return floor
}

// call sends one to Seaport, with the native value that its listings cost. Its data is made later, since signing is slow.
func (t *nftTrading) call(from int, orders []*order, encode func() []byte) {
	value := new(big.Int)
	for _, o := range orders {
		if o.currency == nil {
			value.Add(value, o.amount(1))
		}
	}
	t.add(Call{From: from, To: &t.port, Value: value, Gas: fillGas * uint64(len(orders)), Encode: encode})
}

// buy takes a listing at its price, or one time in eight at an auction's price, which falls with the block's time.
func (t *nftTrading) buy(c int, buyer func() (account int, native bool)) {
	account, native := buyer()
	o := t.list(c, native)
	if shelf := &t.shelves[c]; len(shelf.bought) < keptPurchases {
		shelf.bought = append(shelf.bought, nft{c, o.item, account})
	}
	if t.stream.chance(0.125) {
		o.falling, o.currency = true, t.wrappedEther // it has decimals enough to fall every second
	}
	t.call(account, []*order{o}, func() []byte { return t.fill(o, 0) })
}

// snipe reverts if another buyer came first.
func (t *nftTrading) snipe(c, bot int) {
	o := t.takeFloor(c)
	t.call(bot, []*order{o}, func() []byte { return t.fill(o, 0) })
}

// sweep buys the cheapest listing and up to seven more, and skips the cheapest if another buyer came first.
func (t *nftTrading) sweep(c int, buyer func() (account int, native bool)) {
	account, native := buyer()
	orders := []*order{t.takeFloor(c), t.list(c, native)}
	for len(orders) < 8 && t.stream.chance(0.6) {
		orders = append(orders, t.list(c, native))
	}
	t.call(account, orders, func() []byte { return t.fillAvailable(orders) })
}

func (t *nftTrading) newBid(c, bot int) *order {
	o := t.newOrder(c, bot)
	o.wanted = 2 + t.stream.IntN(30)
	return o
}

// acceptBid sells an item to the best bidder. Half of the sellers bought theirs during the load, and approve the conduit first.
// Now and then a bid has one seller too many, and whichever comes last reverts.
func (t *nftTrading) acceptBid(c int) {
	shelf := &t.shelves[c]
	var item nft
	if len(shelf.bought) == 0 || t.stream.chance(0.5) {
		item = t.unsold(c)
	} else if item = shelf.bought[0]; t.approved[[2]int{item.owner, c}] {
		shelf.bought = shelf.bought[1:]
	} else {
		t.approved[[2]int{item.owner, c}] = true
		t.send(item.owner, t.collections[c].address, 100_000, t.itemCode.Call("setApprovalForAll", t.conduit, true))
		return
	}
	if shelf.bid == nil || shelf.filled >= shelf.bid.wanted && t.stream.chance(0.7) {
		shelf.bid, shelf.filled = t.newBid(c, t.bots[t.bot()]), 0
	}
	shelf.filled++
	bid := shelf.bid
	t.call(item.owner, []*order{bid}, func() []byte { return t.fill(bid, item.id) })
}

// cancelBids withdraws up to three of a bot's bids. Sometimes one is the best, and a seller who is overtaken reverts.
func (t *nftTrading) cancelBids(c, bot int) {
	var bids []*order
	for range 1 + t.stream.IntN(3) {
		bids = append(bids, t.newBid(c, bot))
	}
	if best := t.shelves[c].bid; best != nil && best.signer == bot && t.stream.chance(0.1) {
		bids[0], t.shelves[c].bid = best, nil
	}
	t.call(bot, bids, func() []byte {
		var all []orderParameters
		for _, bid := range bids {
			all = append(all, t.parameters(bid))
		}
		return t.portCode.Call("cancel", all)
	})
}

// fill is a call that buys a listed item, or sells the given item to a bidder.
func (p *seaport) fill(o *order, item int) []byte {
	if o.wanted == 0 && !o.falling {
		return p.portCode.Call("fulfillBasicOrder_efficient_6GL6yc", p.basic(o))
	}
	var chosen []criteriaResolver
	if o.wanted > 0 {
		const considerationSide = 1
		chosen = append(chosen, criteriaResolver{OrderIndex: zero, Side: considerationSide, Index: zero, Identifier: number(item)})
	}
	return p.portCode.Call("fulfillAdvancedOrder", p.advanced(o), chosen, p.conduitKey, common.Address{})
}

// fillAvailable is a call that buys those of one collection's listings that are still open. It adds up the fees, and the royalties, of each currency.
func (p *seaport) fillAvailable(listings []*order) []byte {
	type component struct{ OrderIndex, ItemIndex *big.Int }
	var orders []advancedOrder
	var items, payments [][]component
	feesAt := map[*token]int{}
	for i, o := range listings {
		orders = append(orders, p.advanced(o))
		items, payments = append(items, []component{{number(i), zero}}), append(payments, []component{{number(i), zero}})
		if feesAt[o.currency] == 0 {
			feesAt[o.currency], payments = len(payments), append(payments, nil, nil)
		}
		for j := range 2 {
			at := feesAt[o.currency] + j
			payments[at] = append(payments[at], component{number(i), number(1 + j)})
		}
	}
	return p.portCode.Call("fulfillAvailableAdvancedOrders", orders, []criteriaResolver{}, items, payments, p.conduitKey, common.Address{}, number(len(orders)))
}
