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

	reporter        int
	makers, traders []int
	favourites      [][2]int // each trader's books
}

// A limitOrder is one of an account's, by its own number.
type limitOrder struct{ user, book, order int }

func newOrderBooks(m market, books, makers int) *orderBooks {
	o := &orderBooks{market: m, bookCode: m.code.get("OracleBook"), bases: m.tokens(1 + books)[1:]}
	o.reporter, o.makers = m.newAccount(), m.bots(makers)
	for i, base := range o.bases {
		o.feeds = append(o.feeds, m.newFeed(base, o.reporter))
		tickSize := base.feedPrice(0.0001)
		o.books = append(o.books, m.deploy(stageTokens, o.bookCode.Deploy(base.address, m.dollar.address, o.feeds[i], tickSize)))
		for _, maker := range o.makers {
			o.admit(maker, i)
		}
	}
	m.landmark("order-book", o.books[0])
	o.addOldOrders()

	o.traders = m.users(7)
	busy := m.zipf(len(o.books), 2)
	o.favourites = make([][2]int, len(o.traders))
	for i, user := range o.traders {
		for j := range o.favourites[i] {
			o.favourites[i][j] = busy()
			o.admit(user, o.favourites[i][j])
		}
	}
	return o
}

// usersOrders draws an order of any user's, in one of its books.
func (o *orderBooks) usersOrders(s *stream) func() limitOrder {
	user := o.picker(s, o.traders)
	return func() limitOrder {
		i := user()
		return limitOrder{o.traders[i], o.favourites[i][s.IntN(2)], s.IntN(2 * makerLevels)}
	}
}

func (o *orderBooks) take(s *stream, l limitOrder) {
	slippage := 60
	if s.chance(0.05) {
		slippage = 0
	}
	size := o.bases[l.book].worth(s.around(medianTrade))
	s.send(l.user, o.books[l.book], bookGas, o.bookCode.Call("take", s.chance(0.5), size, number(slippage)))
}

// layMakers has few books and many makers. A maker cancels up to four of its orders and places them anew, at one instant, with a transaction for each step.
func layMakers(m market) traffic {
	o := newOrderBooks(m, 4, 4*bookMakers)
	return func(s *stream) func() {
		anyOrder, maker, book := o.usersOrders(s), m.picker(s, o.makers), s.zipf(len(o.books), 2)
		ahead := 0 // of the rate
		replace := func() {
			if ahead == 0 {
				from, in, count := o.makers[maker()], book(), 1+s.IntN(4)
				for i := range count {
					s.send(from, o.books[in], bookGas, o.bookCode.Call("cancel", uint32(i)))
				}
				for i := range count {
					s.send(from, o.books[in], bookGas, o.quote(s.random, in, i, 2000))
				}
				ahead = 2 * count
			}
			ahead--
		}
		return s.mix(share{2, m.reports(s, o.reporter, o.bases, o.feeds)}, share{83, replace}, share{15, func() { o.take(s, anyOrder()) }})
	}
}

func layOrderBooks(m market) traffic {
	o := newOrderBooks(m, max(m.contracts/60, 4), bookMakers)
	makers := o.makers
	return func(s *stream) func() {
		anyOrder, maker, book := o.usersOrders(s), m.picker(s, makers), s.zipf(len(o.books), 2)
		var open []limitOrder // of users, who cancel half of theirs
		requote := func(maker, book, order int) {
			s.send(maker, o.books[book], bookGas, o.quote(s.random, book, order, 2000))
		}
		return s.mix(
			share{4, m.reports(s, o.reporter, o.bases, o.feeds)},
			share{36, func() { requote(makers[maker()], book(), s.IntN(2*makerLevels)) }},
			share{30, s.bursts(func(count int) { // one maker replaces all its orders, book after book
				from, first := makers[maker()], book()
				for i := range count {
					requote(from, (first+i/(2*makerLevels))%len(o.books), i%(2*makerLevels))
				}
			})},
			share{24, func() { o.take(s, anyOrder()) }},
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
