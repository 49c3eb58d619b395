package protocols

import (
	"encoding/binary"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum/accounts"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"

	"weft.dev/weft/lab/contracts"
)

const (
	bundlers     = 8
	operationGas = 150_000 // for each of an operation's two checks and its call
)

var emptyHash = crypto.Keccak256(nil)

// entryPoint is ERC-4337's EntryPoint 0.7, its SimpleAccounts, and paymasters that pay for whatever a sponsor has signed.
type entryPoint struct {
	market
	entryCode, accountCode *contracts.Artifact
	entry                  common.Address
	sponsor                int
	paymasters             []common.Address
	gasPrice               uint64 // with native value, what the EVM says an operation used moves the paymaster's deposit
}

type smartAccount struct {
	address common.Address
	owner   int
	token   *token
}

type payment struct {
	from      smartAccount
	nonce     int
	payee     common.Address
	dollars   float64
	paymaster common.Address
}

// userOperation is the EntryPoint's PackedUserOperation.
type userOperation struct {
	Sender                      common.Address
	Nonce                       *big.Int
	InitCode, CallData          []byte
	AccountGasLimits            [32]byte
	PreVerificationGas          *big.Int
	GasFees                     [32]byte
	PaymasterAndData, Signature []byte
}

func layEntryPoint(m market) traffic {
	return layBundles(m, 2, func(r random, size int) bool { return size == 0 || size < 6 && r.chance(0.3) })
}

// layFullBundles has one paymaster, and bundles of two to eight operations.
func layFullBundles(m market) traffic {
	return layBundles(m, 1, func(r random, size int) bool { return size < 2 || size < 8 && r.chance(0.7) })
}

// layBundles adds operations to a bundle for as long as takesMore says.
func layBundles(m market, paymasters int, takesMore func(r random, size int) bool) traffic {
	e := &entryPoint{market: m, entryCode: m.code.get("EntryPoint"), accountCode: m.code.get("SimpleAccount"), sponsor: m.newAccount()}
	e.entry = m.deploy(stageTokens, e.entryCode.Deploy())
	for range paymasters {
		e.addPaymaster()
	}
	tokens, users, senders := m.tokens(exchangeTokens), m.users(1), m.newAccounts(bundlers)
	logic, proxyCode, busy := m.deploy(stageTokens, e.accountCode.Deploy(e.entry)), m.code.get("ERC1967Proxy"), m.zipf(len(tokens), 1)
	all := make([]smartAccount, max(m.contracts, leastAccounts)/bundlers*bundlers)
	for i := range all {
		a := smartAccount{owner: users[i%len(users)], token: tokens[busy()]}
		a.address = m.deploy(stageProtocols, proxyCode.Deploy(logic, e.accountCode.Call("initialize", m.address(a.owner))))
		a.token.give(a.address)
		all[i] = a
	}
	for _, user := range users {
		tokens[busy()].give(m.address(user))
	}
	return func(s *stream) func() {
		pick, payee, nonces := s.zipf(len(all)/bundlers, 4), m.picker(s, users), make([]int, len(all))
		return func() {
			bundler := s.IntN(bundlers) // an account keeps to one, so that its nonces arrive in order
			var bundle []payment
			for takesMore(s.random, len(bundle)) {
				i, dollars := pick()*bundlers+bundler, s.around(50)
				if s.chance(0.02) {
					dollars = tooManyDollars // it fails inside its bundle
				}
				bundle = append(bundle, payment{all[i], nonces[i], m.address(users[payee()]), dollars, e.paymasters[s.IntN(paymasters)]})
				nonces[i]++
			}
			s.add(Call{
				From: senders[bundler], To: &e.entry, Gas: 100_000 + 4*operationGas*uint64(len(bundle)),
				Encode: func() []byte { return e.handleOps(bundle, senders[bundler]) },
			})
		}
	}
}

func (e *entryPoint) addPaymaster() {
	owner := e.script(stageProtocols)
	paymaster := owner.deploy(e.code.get("VerifyingPaymaster").Deploy(e.entry, e.address(e.sponsor)))
	e.paymasters = append(e.paymasters, paymaster)
	if !e.NoValue {
		e.gasPrice, e.load.Payers = 1, append(e.load.Payers, owner.account)
		owner.add(Call{To: &e.entry, Value: number(params.Ether / 1000), Gas: 100_000, Data: e.entryCode.Call("depositTo", paymaster)})
	}
}

func (e *entryPoint) handleOps(bundle []payment, bundler int) []byte {
	var operations []userOperation
	for _, p := range bundle {
		operations = append(operations, e.operation(p))
	}
	return e.entryCode.Call("handleOps", operations, e.address(bundler))
}

// operation has a payment signed by the sponsor, and then by the account's owner.
func (e *entryPoint) operation(p payment) userOperation {
	from := p.from
	op := userOperation{
		Sender: from.address, Nonce: number(p.nonce), PreVerificationGas: number(30_000),
		CallData:         e.accountCode.Call("execute", from.token.address, zero, e.erc20.Call("transfer", p.payee, from.token.worth(p.dollars))),
		AccountGasLimits: halves(operationGas, operationGas), GasFees: halves(e.gasPrice, e.gasPrice),
	}
	paymaster, paymasterGas := p.paymaster, halves(operationGas, 0)
	head := [][]byte{op.Sender[:], op.Nonce.Bytes(), emptyHash, crypto.Keccak256(op.CallData), op.AccountGasLimits[:]}
	fees := [][]byte{op.PreVerificationGas.Bytes(), op.GasFees[:]}
	always := make([]byte, 64) // valid from any time, until any time

	sponsored := hashWords(slices.Concat(head, [][]byte{paymasterGas[:]}, fees, [][]byte{e.chainID(), paymaster[:], nil, nil})...)
	op.PaymasterAndData = slices.Concat(paymaster[:], paymasterGas[:], always, e.signMessage(e.sponsor, sponsored))
	packed := hashWords(slices.Concat(head, fees, [][]byte{crypto.Keccak256(op.PaymasterAndData)})...)
	op.Signature = e.signMessage(from.owner, hashWords(packed[:], e.entry[:], e.chainID()))
	return op
}

func (e *entryPoint) signMessage(account int, hash common.Hash) []byte {
	return e.keys.Sign(account, common.Hash(accounts.TextHash(hash[:])))
}

// halves packs two numbers into a word.
func halves(high, low uint64) (word [32]byte) {
	binary.BigEndian.PutUint64(word[8:], high)
	binary.BigEndian.PutUint64(word[24:], low)
	return word
}
