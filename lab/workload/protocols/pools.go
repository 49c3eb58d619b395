package protocols

import (
	"math"

	"github.com/ethereum/go-ethereum/common"
)

// medianTrade is in dollars. The pools' depths are set against it.
const medianTrade = 500

// A pool is one of Uniswap's.
type pool struct {
	address common.Address
	tokens  [2]*token // sorted
	fee     int       // in millionths
	depth   float64   // about the dollars on each side, were its liquidity spread over all prices
}

// A hop is a trade in a pool.
type hop struct {
	*pool
	sells int // an index into tokens
}

func (h hop) sold() *token   { return h.tokens[h.sells] }
func (h hop) bought() *token { return h.tokens[1-h.sells] }

type route []hop

func (r route) reversed() route {
	back := make(route, len(r))
	for i, h := range r {
		back[len(r)-1-i] = hop{h.pool, 1 - h.sells}
	}
	return back
}

// An exchange is pools in which every token trades against a hub, and some against each other too.
type exchange struct {
	hub   *token
	pools map[[2]*token][]*pool // the deepest first
}

func (e exchange) add(p *pool) { e.pools[p.tokens] = append(e.pools[p.tokens], p) }

// route goes straight if it can, and else through the hub. Where there is a choice, it mostly takes the deepest pool.
func (e exchange) route(r random, from, to *token) route {
	pools := e.pools[sorted(from, to)]
	if len(pools) == 0 {
		return append(e.route(r, from, e.hub), e.route(r, e.hub, to)...)
	}
	h := hop{pool: pools[0]}
	if r.chance(0.2) {
		h.pool = pools[len(pools)-1]
	}
	if h.sold() != from {
		h.sells = 1
	}
	return route{h}
}

// prices follows roughly where the trades drawn so far have moved each pool, as the logarithm of token 0's price
// over what it was. Traders prefer the cheap direction, so prices wander but stay among the liquidity.
type prices map[*pool]float64

// choose returns a route or its reverse, and notes the trade. The wider the spread, the further prices wander.
func (p prices) choose(r random, way route, dollars, spread float64) route {
	var advantage float64
	for _, h := range way {
		advantage += p[h.pool] * float64(1-2*h.sells) * h.depth / medianTrade
	}
	if !r.chance(1 / (1 + math.Exp(-advantage/spread))) {
		way = way.reversed()
	}
	for _, h := range way {
		p[h.pool] -= float64(1-2*h.sells) * 2 * dollars / h.depth
	}
	return way
}

// leastProceeds is what a trader insists on, in dollars. Most leave room; some allow hardly more than the fees, and often fail.
func leastProceeds(r random, way route, dollars float64) float64 {
	if r.chance(0.95) {
		return 0.5 * dollars
	}
	for _, h := range way {
		dollars *= 1 - 1.5*float64(h.fee)/1e6
	}
	return dollars
}

// A trader is a user who holds the first two tokens of a market and a few others.
type trader struct {
	account int
	tokens  []*token
}

// pair draws two different tokens of the trader's.
func (t trader) pair(r random) (a, b *token) {
	i := r.IntN(len(t.tokens))
	return t.tokens[i], t.tokens[(i+1+r.IntN(len(t.tokens)-1))%len(t.tokens)]
}

// traders returns users who have approved the routers, and their accounts.
func (m market) traders(tokens []*token, routers ...common.Address) (traders []trader, accounts []int) {
	each := min(len(tokens), 3)
	accounts = m.users(each * (1 + len(routers)))
	favourite := m.zipf(max(len(tokens)-2, 1), 2)
	for _, account := range accounts {
		t := trader{account, tokens[:2:2]}
		if len(tokens) > 2 {
			t.tokens = append(t.tokens, tokens[2+favourite()])
		}
		for _, held := range t.tokens {
			held.give(m.address(account), routers...)
		}
		traders = append(traders, t)
	}
	return traders, accounts
}
