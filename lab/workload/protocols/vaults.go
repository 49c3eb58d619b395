package protocols

import (
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
)

const vaultStrategies = 8

type vault struct {
	address, beacon common.Address
	asset           *token
}

// layVaults has vaults whose last deposit decides which strategy the next one calls.
// The strategies' code is chosen by a beacon, which its owner switches now and then.
func layVaults(m market) traffic {
	vaultCode, strategyCode := m.code.get("YieldVault"), m.code.get("Strategy")
	beaconCode, proxyCode := m.code.get("UpgradeableBeacon"), m.code.get("BeaconProxy")
	keeper := m.newAccount()
	var versions []common.Address
	for rate := range 3 {
		versions = append(versions, m.deploy(stageTokens, strategyCode.Deploy(number(1+rate))))
	}
	var vaults []vault
	for _, asset := range m.tokens(max(m.contracts/250, 2)) {
		team := m.script(stageProtocols)
		v := vault{asset: asset, beacon: team.deploy(beaconCode.Deploy(versions[0], m.address(keeper)))}
		v.address = crypto.CreateAddress(team.address, team.nonce+vaultStrategies)
		var strategies []common.Address
		for range vaultStrategies {
			strategies = append(strategies, team.deploy(proxyCode.Deploy(v.beacon, strategyCode.Call("initialize", v.address, asset.address))))
		}
		team.deploy(vaultCode.Deploy(asset.address, strategies))
		vaults = append(vaults, v)
	}
	m.landmark("dispatcher", vaults[0].address)

	users, busy := m.users(2), m.zipf(len(vaults), 1)
	chosen := make([]*vault, len(users))
	for i, user := range users {
		chosen[i] = &vaults[busy()]
		chosen[i].asset.give(m.address(user), chosen[i].address)
	}
	return func(s *stream) func() {
		user, anyVault, saved := m.picker(s, users), s.zipf(len(vaults), 1), make([]float64, len(users))
		move := func() {
			i := user()
			v, owner := chosen[i], m.address(users[i])
			if saved[i] < 1 || s.chance(0.45) {
				dollars := s.around(medianTrade)
				saved[i] += dollars
				s.send(users[i], v.address, 400_000, vaultCode.Call("deposit", v.asset.worth(dollars), owner))
				return
			}
			dollars := saved[i] * (0.3 + 0.72*s.Float64()) // now and then more than there is
			if dollars < saved[i] {
				saved[i] -= dollars
			}
			s.send(users[i], v.address, 800_000, vaultCode.Call("withdraw", v.asset.worth(dollars), owner, owner))
		}
		return s.mix(
			share{95, move},
			share{4.9, func() { s.send(keeper, vaults[anyVault()].address, 200_000, vaultCode.Call("harvest")) }},
			share{0.1, func() {
				s.send(keeper, vaults[anyVault()].beacon, 100_000, beaconCode.Call("upgradeTo", versions[s.IntN(len(versions))]))
			}},
		)
	}
}
