package evm

import (
	"errors"
	"math"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/entry"
)

// Env is the block that a message runs in, and how much work the caller will wait for.
type Env struct {
	Block, Time uint64
	// Ancestry answers PREVRANDAO, and BLOCKHASH, which is zero for a block that it does not cover. It also says whether the emitter exists.
	Ancestry entry.Ancestry
	// Mix, unless it is nil, answers PREVRANDAO in place of Ancestry. Only a client's override sets it.
	Mix *common.Hash
	// Budget, unless it is zero, stops a run once its PeakGas is sure to be higher, and no other run.
	// Contracts can't see it: their gas is the message's.
	Budget uint64
	// NoDeploy fails a run that would leave new code. See ErrMayNotDeploy.
	NoDeploy bool
	// Expired fails a run before it begins. See ErrExpired.
	Expired bool
}

// ErrExpired fails a run under Env.Expired. It uses its sender's nonce and LeastGas, applies no authorization, and reads no state that can change.
var ErrExpired = errors.New("deadline passed")

// NoLimit is a Budget that stops no run.
const NoLimit = math.MaxUint64

// EnvOf returns the Env in which an entry runs.
func EnvOf(p *entry.Place) Env {
	return Env{Block: p.Block, Time: p.Time, Ancestry: p.Ancestry, NoDeploy: p.NoDeploy, Expired: p.Expired}
}

func (e *Env) mix() common.Hash {
	if e.Mix != nil {
		return *e.Mix
	}
	return e.Ancestry.Mix()
}

// ancestors answers BLOCKHASH. It computes hashes only once a run asks for one.
type ancestors struct {
	wanted, loaded entry.Ancestry
	first          uint64
	hashes         []common.Hash
}

func (a *ancestors) hashOf(number uint64) common.Hash {
	if a.hashes == nil || a.loaded != a.wanted {
		a.loaded = a.wanted
		a.first, a.hashes = a.wanted.Hashes()
	}
	if i := number - a.first; number >= a.first && i < uint64(len(a.hashes)) {
		return a.hashes[i]
	}
	return common.Hash{}
}
