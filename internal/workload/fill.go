package workload

import (
	"math/big"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"
)

const ballastPerTx = 3 // at 5 million gas each

// FillBytesPerTx is how much incompressible code each transaction of the fill workload adds.
const FillBytesPerTx = ballastPerTx * params.MaxCodeSize

var ballastHash = crypto.Keccak256(ballast.InitCode)

// deployFiller puts the filler in the group to fill, so that no other group has to run its transactions.
func (p *Plan) deployFiller() {
	for try := uint64(0); ; try++ {
		from := &deriveAccounts(p.Seed<<20+try, "filler", 1)[0]
		if p.filler = crypto.CreateAddress(from.Address, 0); p.Fill(p.filler) {
			p.Setup[stageDeploy] = append(p.Setup[stageDeploy], Tx{From: from, Gas: 1_000_000, Data: filler.Deploy()})
			return
		}
	}
}

func (s *Stream) fill() call {
	var salts []*big.Int
	for len(salts) < ballastPerTx {
		salt := new(big.Int).SetUint64(s.rand.Uint64())
		if s.plan.Fill(crypto.CreateAddress2(s.plan.filler, common.BigToHash(salt), ballastHash)) {
			salts = append(salts, salt)
		}
	}
	return call{from: s.user(), to: s.plan.filler, gas: params.MaxTxGas, data: filler.Call("fill", ballast.InitCode, salts)}
}
