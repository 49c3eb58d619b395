package protocols

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"

	"weft.dev/weft/lab/contracts"
)

// The stages of the setup.
const (
	stageTokens    = iota // and every contract whose constructor needs no other
	stageProtocols        // contracts that need tokens or a factory; the tokens' holders
	stagePositions        // whatever moves tokens
	stageCount
)

// world is a load while it is laid out.
type world struct {
	Config
	random
	keys Keys
	code library
	load *Load

	seeder            common.Address
	seederCode, erc20 *contracts.Artifact
	dollar            *token
	allTokens         []*token
	deployed          int // contracts so far
}

func newWorld(config Config, keys Keys, code library) *world {
	w := &world{
		Config: config, random: random{rand.New(rand.NewPCG(config.Seed, 2))}, keys: keys, code: code,
		load:       &Load{Setup: make([][]Call, stageCount), Accounts: config.Senders, Landmarks: map[string]common.Address{}},
		seederCode: code.get("Seeder"), erc20: code.get("PlainToken"),
	}
	w.seeder = w.deploy(stageTokens, w.seederCode.Deploy())
	w.dollar = w.newDollar()
	w.landmark("token", w.dollar.address)
	return w
}

// newAccount numbers an account that is no user: a bot's, or a deployer's.
func (w *world) newAccount() int {
	w.load.Accounts++
	return w.load.Accounts - 1
}

func (w *world) newAccounts(n int) (accounts []int) {
	for range n {
		accounts = append(accounts, w.newAccount())
	}
	return accounts
}

// landmark names a contract, unless one has that name already.
func (w *world) landmark(name string, address common.Address) {
	if _, named := w.load.Landmarks[name]; !named {
		w.load.Landmarks[name] = address
	}
}

// A script is a new account, whose transactions in one stage of the setup run in order. Scripts run side by side.
type script struct {
	*world
	stage, account int
	address        common.Address
	nonce          uint64
}

func (w *world) script(stage int) *script {
	account := w.newAccount()
	return &script{world: w, stage: stage, account: account, address: w.keys.Address(account)}
}

func (s *script) add(call Call) {
	call.From = s.account
	s.load.Setup[s.stage] = append(s.load.Setup[s.stage], call)
	s.nonce++
}

func (s *script) deploy(data []byte) common.Address {
	s.deployed++
	s.add(Call{Gas: 1_000_000 + 250*uint64(len(data)), Data: data})
	return crypto.CreateAddress(s.address, s.nonce-1)
}

func (s *script) call(to common.Address, data []byte) {
	s.add(Call{To: &to, Gas: params.MaxTxGas, Data: data})
}

// deploy creates a contract that waits for no other of its stage.
func (w *world) deploy(stage int, data []byte) common.Address { return w.script(stage).deploy(data) }

// A step is a call that the seeder makes.
type step struct {
	to   common.Address
	gas  uint64 // at most
	data []byte
}

// seed has the seeder take steps in order, as many to a transaction as fit.
func (s *script) seed(steps ...step) {
	for _, call := range s.pack(steps) {
		s.add(call)
	}
}

// seed has the seeder take steps in any order.
func (w *world) seed(stage int, steps ...step) {
	for _, call := range w.pack(steps) {
		w.script(stage).add(call)
	}
}

func (w *world) pack(steps []step) (calls []Call) {
	const overhead = 500_000 // and the 64th of its gas that a call keeps back
	for len(steps) > 0 {
		var targets []common.Address
		var data [][]byte
		gas := uint64(overhead)
		for ; len(steps) > 0 && (len(data) == 0 || gas+steps[0].gas <= params.MaxTxGas); steps = steps[1:] {
			targets, data, gas = append(targets, steps[0].to), append(data, steps[0].data), gas+steps[0].gas
		}
		calls = append(calls, Call{To: &w.seeder, Gas: gas, Data: w.seederCode.Call("run", targets, data)})
	}
	return calls
}

func (w *world) finish() {
	w.addDormantHolders()
	for _, t := range w.allTokens {
		w.importHolders(t)
	}
	// Shuffled, so that the transactions in flight together are for many contracts. Each script stays in order.
	for _, stage := range w.load.Setup {
		byScript := map[int][]Call{}
		for _, call := range stage {
			byScript[call.From] = append(byScript[call.From], call)
		}
		w.Shuffle(len(stage), func(i, j int) { stage[i], stage[j] = stage[j], stage[i] })
		for i, call := range stage {
			stage[i], byScript[call.From] = byScript[call.From][0], byScript[call.From][1:]
		}
	}
	w.load.Setup = slices.DeleteFunc(w.load.Setup, func(stage []Call) bool { return len(stage) == 0 })
}

// chainID is for hashWords.
func (w *world) chainID() []byte { return binary.BigEndian.AppendUint64(nil, w.ChainID) }
