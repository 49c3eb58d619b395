package workload

import (
	"math/big"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"
)

const (
	ballastPerTx = 3 // at 5 million gas each
	// Each creation raises its creator's nonce, so one filler's transactions run one after another. So do one sender's.
	fillers     = 256
	fillSenders = 1024
)

// FillBytesPerTx is how much incompressible code each transaction of the fill workload adds.
const FillBytesPerTx = ballastPerTx * params.MaxCodeSize

var ballastHash = crypto.Keccak256(ballast.InitCode)

// deployFillers finds contracts and senders in the group to fill, so that no other group takes part in the load.
func (p *Plan) deployFillers() {
	for try := uint64(0); len(p.fillers) < fillers; try++ {
		from := &deriveAccounts(p.Seed<<20+try, "filler", 1)[0]
		if address := crypto.CreateAddress(from.Address, 0); p.Fill(address) {
			p.fillers = append(p.fillers, address)
			p.Setup[stageDeploy] = append(p.Setup[stageDeploy], Tx{From: from, Gas: 1_000_000, Data: filler.Deploy()})
		}
	}
	for i := range p.Accounts {
		if p.Fill(p.Accounts[i].Address) && len(p.fillSenders) < fillSenders {
			p.fillSenders = append(p.fillSenders, i)
		}
	}
}

func (s *Stream) fill() call {
	p := s.plan
	c := call{from: s.user(), to: p.fillers[s.drawn%fillers], gas: params.MaxTxGas}
	if len(p.fillSenders) > 0 {
		c.from = p.fillSenders[s.drawn%len(p.fillSenders)]
	}
	var salts []*big.Int
	for len(salts) < ballastPerTx {
		salt := new(big.Int).SetUint64(s.rand.Uint64())
		if p.Fill(crypto.CreateAddress2(c.to, common.BigToHash(salt), ballastHash)) {
			salts = append(salts, salt)
		}
	}
	c.data = filler.Call("fill", ballast.InitCode, salts)
	return c
}
