package protocols

import (
	"github.com/ethereum/go-ethereum/params"
)

// weighted is a traffic and its share of a mix.
type weighted struct {
	weight  float64
	traffic traffic
}

// mixed draws from several traffics. If they are parts, each transaction says which it came from.
func mixed(areParts bool, all ...weighted) traffic {
	return func(s *stream) func() {
		var shares []share
		for i, w := range all {
			draw := w.traffic(s)
			shares = append(shares, share{w.weight, func() {
				if areParts {
					s.part = uint8(i)
				}
				draw()
			}})
		}
		return s.mix(shares...)
	}
}

// laySaltmarsh is two thirds plain transfers, and one third the protocols in equal shares.
// A thirtieth of its contracts are tokens, and smart accounts make up what the other protocols leave.
func laySaltmarsh(m market) traffic {
	transfers := layTransfers(m)
	return mixed(true, append(layEachProtocol(m), weighted{2 * float64(len(protocols)), transfers})...)
}

// layEachProtocol gives each protocol a weight of one. Smart accounts make up the contracts that the market still lacks.
func layEachProtocol(m market) (all []weighted) {
	for i, p := range protocols {
		part := m
		part.contracts, part.slots = m.contracts/len(protocols), m.slots/len(protocols)
		if left := len(protocols) - i; left <= 2 {
			part.contracts = (m.contracts - m.deployed) / left
		}
		all = append(all, weighted{1, p.lay(part)})
	}
	return all
}

// layTransfers gives each user one token, which for two in five is the dollar. They pay each other, holders or not.
func layTransfers(m market) traffic {
	tokens, users := m.tokens(max(m.contracts/30, 8)), m.users(1)
	held, other := make([]*token, len(users)), m.zipf(len(tokens)-1, 2)
	for i, user := range users {
		if held[i] = m.dollar; m.chance(0.6) {
			held[i] = tokens[1+other()]
		}
		held[i].give(m.address(user))
	}
	payers := users[:min(len(users), 64)]
	m.load.Payers = append(m.load.Payers, payers...)
	return func(s *stream) func() {
		user := m.picker(s, users)
		return func() {
			to := m.address(users[user()])
			switch i := user(); {
			case i < len(payers) && !m.NoValue && s.chance(0.5):
				s.add(Call{From: users[i], To: &to, Value: number(1 + s.IntN(params.GWei)), Gas: params.TxGas})
			case s.chance(0.01):
				m.transfer(s, users[i], held[i], to, tooManyDollars)
			default:
				m.transfer(s, users[i], held[i], to, s.around(100))
			}
		}
	}
}

// layTrading is one busy market: Uniswap V3 and order books, on the same tokens and with the same users.
func layTrading(m market) traffic {
	m.slots /= 2
	return mixed(false, weighted{1, layUniswapV3(m)}, weighted{1, layOrderBooks(m)})
}

// layTwoMarkets has two such markets, which share the dollar and nothing else: no user, token, router or oracle.
func layTwoMarkets(m market) traffic {
	half := m.senders / 2
	second := m.newMarket(half, half)
	m.senders = half
	return mixed(true, weighted{1, layTrading(m)}, weighted{1, layTrading(second)})
}

// layBusySender is one such market, in which one account does nine tenths of the trading and quoting.
func layBusySender(m market) traffic {
	m.busyShare = 0.9
	return layTrading(m)
}
