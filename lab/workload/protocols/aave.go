package protocols

import (
	"math/big"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/lab/contracts"
)

const (
	aaveReserves     = 6
	aaveOldSuppliers = 2000 // at most; each costs the setup a whole supply
	aaveGas          = 700_000
	safeLoan         = 0.5 // of the collateral; Aave lends up to 0.75
)

var variableRate = big.NewInt(2)

// aave is Aave V3's Pool, behind its proxy.
type aave struct {
	market
	poolCode *contracts.Artifact
	pool     common.Address
}

// A borrower supplies one token and borrows another. The amounts are in dollars.
type borrower struct {
	account            int
	collateral, loan   *token
	supplied, borrowed float64
}

func layAave(m market) traffic {
	tokens, reporter := m.tokens(aaveReserves), m.newAccount()
	var feeds []common.Address
	for _, t := range tokens {
		feeds = append(feeds, m.newFeed(t, reporter))
	}
	a := deployAave(m, tokens, feeds)
	var supplies []step
	for _, t := range tokens {
		t.give(m.seeder, a.pool)
		supplies = append(supplies, step{a.pool, 300_000, a.supply(t, 1e9, m.seeder)})
	}
	users, busy := m.users(4), m.zipf(len(tokens)-1, 1)
	opening := make([]borrower, len(users))
	for i, user := range users {
		b := borrower{account: user, collateral: tokens[1+busy()], loan: m.dollar}
		if m.chance(0.3) {
			b.collateral, b.loan = b.loan, b.collateral
		}
		b.collateral.give(m.address(user), a.pool)
		b.loan.give(m.address(user), a.pool)
		if i < min(len(users)/10, aaveOldSuppliers) {
			b.supplied = m.around(5000)
			supplies = append(supplies, step{a.pool, 200_000, a.supply(b.collateral, b.supplied, m.address(user))})
		}
		opening[i] = b
	}
	m.script(stagePositions).seed(supplies...)
	return func(s *stream) func() {
		user, borrowers := m.picker(s, users), append([]borrower(nil), opening...)
		return s.mix(
			share{2, m.reports(s, reporter, tokens[1:], feeds[1:])},
			share{98, func() {
				b := &borrowers[user()]
				s.send(b.account, a.pool, aaveGas, a.act(s, b))
			}},
		)
	}
}

func (a aave) supply(t *token, dollars float64, owner common.Address) []byte {
	return a.poolCode.Call("supply", t.address, t.worth(dollars), owner, uint16(0))
}

// act returns a borrower's next call, and notes what it does.
func (a aave) act(s *stream, b *borrower) []byte {
	owner, part := a.address(b.account), 0.1+0.8*s.Float64()
	room := b.supplied*safeLoan - b.borrowed
	borrow := func(dollars float64) []byte {
		return a.poolCode.Call("borrow", b.loan.address, b.loan.worth(dollars), variableRate, uint16(0), owner)
	}
	switch x := s.Float64(); {
	case x < 0.02:
		return borrow(2*b.supplied + 1) // more than Aave allows
	case x < 0.27 && b.borrowed > 1:
		dollars := part * b.borrowed
		b.borrowed -= dollars
		return a.poolCode.Call("repay", b.loan.address, b.loan.worth(dollars), variableRate, owner)
	case x < 0.60 && room > 1:
		b.borrowed += part * room
		return borrow(part * room)
	case x < 0.82 && room > 1:
		dollars := part * room / safeLoan
		b.supplied -= dollars
		return a.poolCode.Call("withdraw", b.collateral.address, b.collateral.worth(dollars), owner)
	default:
		dollars := s.around(2000)
		b.supplied += dollars
		return a.supply(b.collateral, dollars, owner)
	}
}

// deployAave follows Aave's own order of deployment.
func deployAave(m market, tokens []*token, feeds []common.Address) aave {
	libraries := map[string]common.Address{}
	for _, name := range []string{"BorrowLogic", "BridgeLogic", "ConfiguratorLogic", "EModeLogic", "FlashLoanLogic", "LiquidationLogic", "PoolLogic", "SupplyLogic"} {
		libraries[name] = m.deploy(stageTokens, m.code.link(name, libraries).Deploy())
	}
	providerCode, aclCode := m.code.get("PoolAddressesProvider"), m.code.get("ACLManager")
	poolCode, configuratorCode := m.code.link("Pool", libraries), m.code.link("PoolConfigurator", libraries)

	admin := m.script(stageProtocols)
	provider := admin.deploy(providerCode.Deploy("Weft", admin.address))
	register := func(method string, address common.Address) { admin.call(provider, providerCode.Call(method, address)) }
	register("setACLAdmin", admin.address)
	acl := admin.deploy(aclCode.Deploy(provider))
	register("setACLManager", acl)
	admin.call(acl, aclCode.Call("addPoolAdmin", admin.address))
	register("setPoolImpl", admin.deploy(poolCode.Deploy(provider)))
	register("setPoolConfiguratorImpl", admin.deploy(configuratorCode.Deploy()))
	pool, configurator := crypto.CreateAddress(provider, 1), crypto.CreateAddress(provider, 2) // the proxies that those two made
	m.landmark("pool", pool)

	var assets []common.Address
	for _, t := range tokens {
		assets = append(assets, t.address)
	}
	var none common.Address // no fallback oracle, prices in dollars, no incentives
	register("setPriceOracle", admin.deploy(m.code.get("AaveOracle").Deploy(provider, assets, feeds, none, none, number(1e8))))

	ray := func(x float64) *big.Int { return whole(x * 1e27) }
	rates := m.code.get("DefaultReserveInterestRateStrategy").Deploy(provider, ray(0.8), ray(0.01), ray(0.04), ray(0.75), zero, zero, zero, zero, ray(0.2))
	reserve := reserveInput{
		ATokenImpl:                  admin.deploy(m.code.get("AToken").Deploy(pool)),
		StableDebtTokenImpl:         admin.deploy(m.code.get("StableDebtToken").Deploy(pool)),
		VariableDebtTokenImpl:       admin.deploy(m.code.get("VariableDebtToken").Deploy(pool)),
		InterestRateStrategyAddress: admin.deploy(rates),
		Treasury:                    admin.address,
	}
	for _, t := range tokens {
		reserve.UnderlyingAsset, reserve.UnderlyingAssetDecimals = t.address, uint8(t.decimals)
		admin.call(configurator, configuratorCode.Call("initReserves", []reserveInput{reserve}))
		admin.call(configurator, configuratorCode.Call("configureReserveAsCollateral", t.address, number(7500), number(8000), number(10500)))
		admin.call(configurator, configuratorCode.Call("setReserveBorrowing", t.address, true))
		admin.call(configurator, configuratorCode.Call("setReserveFactor", t.address, number(1000)))
	}
	m.deployed += 2 + 3*len(tokens)
	return aave{m, poolCode, pool}
}

// reserveInput is Aave's InitReserveInput.
type reserveInput struct {
	ATokenImpl, StableDebtTokenImpl, VariableDebtTokenImpl                       common.Address
	UnderlyingAssetDecimals                                                      uint8
	InterestRateStrategyAddress, UnderlyingAsset, Treasury, IncentivesController common.Address
	ATokenName, ATokenSymbol, VariableDebtTokenName, VariableDebtTokenSymbol     string
	StableDebtTokenName, StableDebtTokenSymbol                                   string
	Params                                                                       []byte
}
