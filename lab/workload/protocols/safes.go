package protocols

import (
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/lab/contracts"
)

const (
	relayers       = 8
	leastAccounts  = 32 // smart accounts, however few contracts are asked for
	exchangeTokens = 6
)

var (
	safeDomainType = crypto.Keccak256([]byte("EIP712Domain(uint256 chainId,address verifyingContract)"))
	safeTxType     = crypto.Keccak256([]byte("SafeTx(address to,uint256 value,bytes data,uint8 operation,uint256 safeTxGas," +
		"uint256 baseGas,uint256 gasPrice,address gasToken,address refundReceiver,uint256 nonce)"))
)

// layExchange has an exchange's hot wallet, which takes deposits and pays withdrawals in batches, and Safes that pay through relayers.
func layExchange(m market) traffic {
	tokens, users, hotWallet := m.tokens(exchangeTokens), m.users(1), m.newAccount()
	for _, t := range tokens {
		t.give(m.address(hotWallet))
	}
	held, busy := make([]*token, len(users)), m.zipf(len(tokens), 1)
	for i, user := range users {
		held[i] = tokens[busy()]
		held[i].give(m.address(user))
	}
	safes := laySafes(m, tokens, users)
	return func(s *stream) func() {
		user, token := m.picker(s, users), s.zipf(len(tokens), 1)
		deposit := func() {
			i := user()
			m.transfer(s, users[i], held[i], m.address(hotWallet), s.around(medianTrade))
		}
		withdrawals := s.bursts(func(count int) {
			for range count {
				m.transfer(s, hotWallet, tokens[token()], m.address(users[user()]), s.around(medianTrade))
			}
		})
		return s.mix(share{20, deposit}, share{30, withdrawals}, share{50, safes(s)})
	}
}

// A safe needs two of its three owners' signatures. It keeps to one relayer, so that its nonces arrive in order.
type safe struct {
	address common.Address
	domain  common.Hash
	owners  []int // by address, as their signatures must be
	relayer int
	tokens  [2]*token
}

type safeWallets struct {
	market
	safeCode, batchCode *contracts.Artifact
	batcher             common.Address
}

func laySafes(m market, tokens []*token, users []int) traffic {
	w := safeWallets{market: m, safeCode: m.code.get("SafeL2"), batchCode: m.code.get("MultiSendCallOnly")}
	w.batcher = m.deploy(stageTokens, w.batchCode.Deploy())
	factoryCode := m.code.get("SafeProxyFactory")
	singleton, factory := m.deploy(stageTokens, w.safeCode.Deploy()), m.deploy(stageTokens, factoryCode.Deploy())
	proxyHash := crypto.Keccak256(m.code.get("SafeProxy").Deploy(singleton))
	senders, busy := m.newAccounts(relayers), m.zipf(len(tokens)-1, 1)

	safes := make([]safe, max(m.contracts, leastAccounts))
	var creations []step
	for i := range safes {
		s := safe{relayer: senders[i%relayers], tokens: [2]*token{m.dollar, tokens[1+busy()]}}
		for j := range 3 {
			s.owners = append(s.owners, users[(3*i+j)%len(users)])
		}
		slices.SortFunc(s.owners, func(a, b int) int { return m.address(a).Cmp(m.address(b)) })
		owners := []common.Address{m.address(s.owners[0]), m.address(s.owners[1]), m.address(s.owners[2])}
		var none common.Address // no module, no fallback handler, no payment
		setup := w.safeCode.Call("setup", owners, number(2), none, []byte{}, none, none, zero, none)
		s.address = crypto.CreateAddress2(factory, hashWords(crypto.Keccak256(setup), number(i).Bytes()), proxyHash)
		s.domain = hashWords(safeDomainType, m.chainID(), s.address[:])
		creations = append(creations, step{factory, 290_000, factoryCode.Call("createProxyWithNonce", singleton, setup, number(i))})
		for _, t := range s.tokens {
			t.give(s.address)
		}
		safes[i] = s
	}
	m.seed(stageProtocols, creations...)
	m.deployed += len(safes)
	return func(s *stream) func() {
		pick, payee, nonces := s.zipf(len(safes), 20), m.picker(s, users), make([]int, len(safes))
		return func() {
			i := pick()
			w.execute(s, &safes[i], nonces[i], func() common.Address { return m.address(users[payee()]) })
			nonces[i]++
		}
	}
}

// execute relays a payment, or one time in five a batch of them. They never fail, since that would leave a gap in the nonces.
func (w safeWallets) execute(s *stream, from *safe, nonce int, payee func() common.Address) {
	payment := func() (common.Address, []byte) {
		t := from.tokens[s.IntN(2)]
		return t.address, w.erc20.Call("transfer", payee(), t.worth(s.around(medianTrade)))
	}
	const call, delegateCall = 0, 1
	to, data := payment()
	operation := uint8(call)
	if s.chance(0.2) {
		var batch []byte
		for range 2 + s.IntN(3) {
			token, transfer := payment()
			batch = slices.Concat(batch, []byte{call}, token[:], make([]byte, 32), common.BigToHash(number(len(transfer))).Bytes(), transfer)
		}
		to, data, operation = w.batcher, w.batchCode.Call("multiSend", batch), delegateCall
	}
	message := hashWords(safeTxType, to[:], nil, crypto.Keccak256(data), []byte{operation}, nil, nil, nil, nil, nil, number(nonce).Bytes())
	digest := crypto.Keccak256Hash([]byte{0x19, 1}, from.domain[:], message[:])
	signatures := append(w.keys.Sign(from.owners[s.IntN(2)], digest), w.keys.Sign(from.owners[2], digest)...)
	var none common.Address // the relayer asks for no refund
	s.send(from.relayer, from.address, 500_000, w.safeCode.Call("execTransaction", to, zero, data, operation, zero, zero, zero, none, none, signatures))
}
