package protocols

import (
	"math"

	"github.com/ethereum/go-ethereum/common"
)

// A market is the tokens and users that some protocols share, and how much of the world each may take.
type market struct {
	*world
	listed             *[]*token // the dollar, ether, and then the busiest first
	firstUser, senders int
	contracts, slots   int
	busyShare          float64 // of the transactions, those that the first user sends in others' place
}

func (w *world) newMarket(firstUser, senders int) market {
	return market{
		world: w, listed: &[]*token{w.dollar, w.newToken(2000)},
		firstUser: firstUser, senders: senders, contracts: w.Contracts, slots: w.OldSlots,
	}
}

// tokens returns the market's first n tokens, and lists more if need be.
func (m market) tokens(n int) []*token {
	for len(*m.listed) < n {
		*m.listed = append(*m.listed, m.newToken(math.Pow(10, 3*m.Float64()-1)))
	}
	return (*m.listed)[:n]
}

// users returns as many accounts as there is room for if each takes so many slots. The busiest comes first.
func (m market) users(slotsEach int) (users []int) {
	const least = 200
	for i := range min(max((m.slots+slotsEach-1)/slotsEach, least), m.senders) {
		users = append(users, m.firstUser+i)
	}
	return users
}

// bots returns new accounts for n bots. The busy sender, if there is one, is the first of them.
func (m market) bots(n int) []int {
	bots := m.newAccounts(n)
	if m.busyShare > 0 {
		bots[0] = m.firstUser
	}
	return bots
}

// picker draws an index into a list of users or of bots. Of 100,000, the busiest sends one transaction in 900.
func (m market) picker(s *stream, accounts []int) func() int {
	draw := s.zipf(len(accounts), min(200, 1+float64(len(accounts))/4))
	return func() int {
		if m.busyShare > 0 && s.chance(m.busyShare) {
			return 0
		}
		return draw()
	}
}

func (m market) address(account int) common.Address { return m.keys.Address(account) }

// newFeed deploys a token's price feed.
func (m market) newFeed(t *token, reporter int) common.Address {
	return m.deploy(stageTokens, m.code.get("PriceFeed").Deploy(m.address(reporter), t.feedPrice(1)))
}

// reports has an oracle report prices that wander about a percent from where they began.
func (m market) reports(s *stream, reporter int, tokens []*token, feeds []common.Address) func() {
	feed, pick, drift := m.code.get("PriceFeed"), s.zipf(len(feeds), 2), make([]float64, len(feeds))
	return func() {
		i := pick()
		drift[i] = 0.999*drift[i] + 0.0002*s.NormFloat64()
		s.send(reporter, feeds[i], 100_000, feed.Call("report", tokens[i].feedPrice(1+drift[i])))
	}
}
