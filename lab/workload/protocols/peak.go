package protocols

// layPeak is a fifth swaps on one Uniswap V2 pool, a fifth the protocols in equal shares, and three fifths payments in dollars.
// All have the same users, and all use the dollar.
func layPeak(m market) traffic {
	swaps, payments := layOneV2Pool(m), layPayments(m) // the pool comes first, and so is the landmark
	fifth := float64(len(protocols))
	return mixed(true, append(layEachProtocol(m), weighted{3 * fifth, payments}, weighted{fifth, swaps})...)
}

// layOneV2Pool has users swap between the dollar and ether, through Uniswap's router.
func layOneV2Pool(m market) traffic {
	tokens := m.tokens(2)
	venue := newUniswapV2(m, tokens)
	traders, accounts := m.traders(tokens, venue.router)
	return func(s *stream) func() {
		trader, moved := m.picker(s, accounts), prices{}
		return func() {
			t := traders[trader()]
			venue.swap(s, t, m.address(t.account), moved)
		}
	}
}

// layPayments has users pay each other in dollars. A tenth of the payments go to one merchant, who never sends.
func layPayments(m market) traffic {
	users, merchant := m.users(1), m.address(m.newAccount())
	m.dollar.give(merchant)
	for _, user := range users {
		m.dollar.give(m.address(user))
	}
	return func(s *stream) func() {
		user := m.picker(s, users)
		return func() {
			payee, dollars := merchant, s.around(100)
			if s.chance(0.9) {
				payee = m.address(users[user()])
			}
			if s.chance(0.01) {
				dollars = tooManyDollars
			}
			m.transfer(s, users[user()], m.dollar, payee, dollars)
		}
	}
}
