package protocols

import (
	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/lab/contracts"
)

const (
	bookMakers  = 12
	makerLevels = 8 // a maker keeps up to so many orders on each side of a book
	bookGas     = 1_200_000
)

// orderBooks has a book and a price feed for each token, all against the dollar.
type orderBooks struct {
	market
	bookCode     *contracts.Artifact
	bases        []*token
	books, feeds []common.Address
}

func layOrderBooks(m market) traffic {
	o := &orderBooks{market: m, bookCode: m.code.get("OracleBook"), bases: m.tokens(1 + max(m.contracts/60, 4))[1:]}
	reporter, makers := m.newAccount(), m.bots(bookMakers)
	for i, base := range o.bases {
		o.feeds = append(o.feeds, m.newFeed(base, reporter))
		tickSize := base.feedPrice(0.0001)
		o.books = append(o.books, m.deploy(stageTokens, o.bookCode.Deploy(base.address, m.dollar.address, o.feeds[i], tickSize)))
		for _, maker := range makers {
			o.admit(maker, i)
		}
	}
	m.landmark("order-book", o.books[0])
	o.addOldOrders()

	users, busy := m.users(7), m.zipf(len(o.books), 2)
	favourites := make([][2]int, len(users))
	for i, user := range users {
		for j := range favourites[i] {
			favourites[i][j] = busy()
			o.admit(user, favourites[i][j])
		}
	}
	return func(s *stream) func() {
		user, maker, book := m.picker(s, users), m.picker(s, makers), s.zipf(len(o.books), 2)
		type limitOrder struct{ user, book, order int }
		var open []limitOrder // of users, who cancel half of theirs
		anyOrder := func() limitOrder {
			i := user()
			return limitOrder{users[i], favourites[i][s.IntN(2)], s.IntN(2 * makerLevels)}
		}
		requote := func(maker, book, order int) {
			s.send(maker, o.books[book], bookGas, o.quote(s.random, book, order, 2000))
		}
		return s.mix(
			share{4, m.reports(s, reporter, o.bases, o.feeds)},
			share{36, func() { requote(makers[maker()], book(), s.IntN(2*makerLevels)) }},
			share{30, s.bursts(func(count int) { // one maker replaces all its orders, book after book
				from, first := makers[maker()], book()
				for i := range count {
					requote(from, (first+i/(2*makerLevels))%len(o.books), i%(2*makerLevels))
				}
			})},
			share{24, func() {
				l, slippage := anyOrder(), 60
				if s.chance(0.05) {
					slippage = 0
				}
				size := o.bases[l.book].worth(s.around(medianTrade))
				s.send(l.user, o.books[l.book], bookGas, o.bookCode.Call("take", s.chance(0.5), size, number(slippage)))
			}},
			share{6, func() {
				if len(open) > 20 {
					s.send(open[0].user, o.books[open[0].book], bookGas, o.bookCode.Call("cancel", uint32(open[0].order)))
					open = open[1:]
					return
				}
				l := anyOrder()
				s.send(l.user, o.books[l.book], bookGas, o.quote(s.random, l.book, l.order, medianTrade))
				if s.chance(0.5) {
					open = append(open, l)
				}
			}},
		)
	}
}

// admit lets an account trade on a book.
func (o *orderBooks) admit(account, book int) {
	o.dollar.give(o.address(account), o.books[book])
	o.bases[book].give(o.address(account), o.books[book])
}

// quote is a call that replaces one of the sender's orders. Even ones buy, and later ones are further from the oracle's price.
func (o *orderBooks) quote(r random, book, order int, dollars float64) []byte {
	distance := 1 + order/2*3 + r.IntN(4)
	return o.bookCode.Call("quote", uint32(order), order%2 == 0, number(distance), o.bases[book].worth(r.around(dollars)))
}

// addOldOrders gives the first takers something to take.
func (o *orderBooks) addOldOrders() {
	for i, book := range o.books {
		o.dollar.give(o.seeder, book)
		o.bases[i].give(o.seeder, book)
		var steps []step
		for order := range 2 * makerLevels {
			steps = append(steps, step{book, 300_000, o.quote(o.random, i, order, 5000)})
		}
		o.seed(stagePositions, steps...)
	}
}
