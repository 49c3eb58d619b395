package bench

import (
	"context"
	"fmt"
	"math/big"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rpc"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/verify"
	"weft.dev/weft/internal/platform/clocktest"
)

// fake answers as a gateway of four groups does, and tells whatever lies a test gives it.
// It reads state at the end of its log, whatever position is asked for.
type fake struct {
	placed map[common.Address]int // exceptions to GroupOf

	mu       sync.Mutex
	machine  *verify.Oracle
	receipts map[common.Hash]*fakeReceipt
	conns    []net.Conn

	down       bool // it gives no digests
	released   bool
	askedSince int

	onRequest func(raw []byte, timeoutMs *int) // it may block, and also sees the setup

	// These hooks run under mu, and only once the setup is over.
	loaded     bool
	beforeSend func(*core.Message) error
	onReceipt  func(*fakeReceipt)
	onValue    func(method string, value []byte)
}

type fakeReceipt struct {
	TransactionHash common.Hash     `json:"transactionHash"`
	Status          hexutil.Uint64  `json:"status"`
	GasUsed         hexutil.Uint64  `json:"gasUsed"`
	Position        hexutil.Uint64  `json:"position"`
	BlockNumber     hexutil.Uint64  `json:"blockNumber"`
	BlockTimestamp  hexutil.Uint64  `json:"blockTimestamp"`
	ContractAddress *common.Address `json:"contractAddress"`
	Logs            []*types.Log    `json:"logs"`
}

type refusal int

func (r refusal) Error() string  { return fmt.Sprint("refusal ", int(r)) }
func (r refusal) ErrorCode() int { return int(r) }

type groupDown int

func (g groupDown) Error() string { return fmt.Sprintf("group %d is down: try again later", int(g)) }

// start serves the fake, and returns a small load for it.
func (f *fake) start(t *testing.T, webSockets bool) Config {
	f.machine, f.receipts = verify.New(cluster.DevChainID), map[common.Hash]*fakeReceipt{}
	f.machine.Load(types.GenesisAlloc{crypto.PubkeyToAddress(cluster.DevKeys()[9].PublicKey): {Balance: cluster.Ether(1).ToInt()}})
	calls := rpc.NewServer()
	for _, namespace := range []string{"eth", "weft"} {
		if err := calls.RegisterName(namespace, f); err != nil {
			t.Fatal(err)
		}
	}
	var handler http.Handler = calls
	if webSockets {
		handler = calls.WebsocketHandler(nil)
	}
	server := &httptest.Server{Listener: clocktest.Listen(t), Config: &http.Server{Handler: handler}}
	server.Config.ConnContext = func(ctx context.Context, conn net.Conn) context.Context {
		f.mu.Lock()
		defer f.mu.Unlock()
		f.conns = append(f.conns, conn)
		return ctx
	}
	server.Start()
	t.Cleanup(server.Close)

	config := Defaults()
	config.RPC, config.Network, config.Progress = []string{server.URL}, clocktest.Sockets(), f
	config.Load.Workload, config.Load.Senders, config.Load.Contracts, config.Load.Duration = "hot-pool", 64, 100, 300e6
	return config
}

// Write watches the progress for the end of the setup.
func (f *fake) Write(line []byte) (int, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.loaded = f.loaded || string(line[:6]) == "set up"
	f.released = f.released || string(line) == "the network is no longer needed\n"
	return len(line), nil
}

func (f *fake) ChainId() hexutil.Uint64 { return cluster.DevChainID }
func (f *fake) GroupOf(address common.Address) int {
	if group, ok := f.placed[address]; ok {
		return group
	}
	return int(address[19] % 4)
}

func (f *fake) SendRawTransaction(raw hexutil.Bytes) (common.Hash, error) {
	_, err := f.SendRawTransactionSync(raw, nil)
	return crypto.Keccak256Hash(raw), err
}

func (f *fake) SendRawTransactionSync(raw hexutil.Bytes, timeoutMs *int) (*fakeReceipt, error) {
	time.Sleep(time.Millisecond) // or a closed loop would never let the fake clock move
	if f.onRequest != nil {
		f.onRequest(raw, timeoutMs)
	}
	tx := new(types.Transaction)
	if err := tx.UnmarshalBinary(raw); err != nil {
		return nil, err
	}
	msg, err := core.TransactionToMessage(tx, types.LatestSignerForChainID(big.NewInt(cluster.DevChainID)), nil)
	if err != nil {
		return nil, err
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if r := f.receipts[tx.Hash()]; r != nil {
		return r, nil
	}
	if f.loaded && f.beforeSend != nil {
		if err := f.beforeSend(msg); err != nil {
			return nil, err
		}
	}
	if msg.Nonce > f.machine.StateDB().GetNonce(msg.From) {
		return nil, refusal(codeNonceGap)
	}
	position := hexutil.Uint64(2*len(f.receipts) + 2)
	r := &fakeReceipt{TransactionHash: tx.Hash(), Position: position, BlockNumber: position / 50, BlockTimestamp: 1 + position/500}
	outcome, err := f.machine.Apply(*msg, verify.Block{Number: uint64(r.BlockNumber), Time: uint64(r.BlockTimestamp)})
	if err != nil {
		return nil, err
	}
	r.GasUsed, r.Logs = hexutil.Uint64(outcome.GasUsed), f.machine.Logs()
	if outcome.OK {
		r.Status = 1
	}
	if msg.To == nil {
		r.ContractAddress = new(crypto.CreateAddress(msg.From, msg.Nonce))
	}
	if f.loaded && f.onReceipt != nil {
		f.onReceipt(r)
	}
	f.receipts[tx.Hash()] = r
	return r, nil
}

func (f *fake) GetTransactionReceipt(hash common.Hash) *fakeReceipt {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.receipts[hash]
}

func (f *fake) value(method string, read func() []byte) hexutil.Bytes {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.released {
		f.askedSince++
	}
	value := append([]byte{}, read()...)
	if f.loaded && f.onValue != nil {
		f.onValue(method, value)
	}
	return value
}

func (f *fake) GetStorageAt(address common.Address, slot common.Hash, _ any) hexutil.Bytes {
	return f.value("storage", func() []byte { return f.machine.StateDB().GetState(address, slot).Bytes() })
}

func (f *fake) GetCode(address common.Address, _ any) hexutil.Bytes {
	return f.value("code", func() []byte { return f.machine.StateDB().GetCode(address) })
}

func (f *fake) GetBalance(address common.Address, _ any) *hexutil.Big {
	balance := f.value("balance", func() []byte { return f.machine.StateDB().GetBalance(address).Bytes() })
	return (*hexutil.Big)(new(big.Int).SetBytes(balance))
}

func (f *fake) GetTransactionCount(address common.Address, _ any) hexutil.Uint64 {
	nonce := f.value("nonce", func() []byte { return new(big.Int).SetUint64(f.machine.StateDB().GetNonce(address)).Bytes() })
	return hexutil.Uint64(new(big.Int).SetBytes(nonce).Uint64())
}

func (f *fake) Call(call struct {
	To   common.Address
	Data hexutil.Bytes
}, _ any) hexutil.Bytes {
	return f.value("call", func() []byte {
		output, _ := f.machine.Call(core.Message{To: &call.To, Data: call.Data, GasLimit: 1e6}, verify.Block{})
		return output
	})
}

func (f *fake) Digests(hexutil.Uint64) (hosts []map[string]any, err error) {
	if f.down {
		return nil, groupDown(0)
	}
	for i := range 12 {
		digest := f.value("digest", func() []byte { return []byte{byte(i / 3)} })
		hosts = append(hosts, map[string]any{"name": fmt.Sprint("host-", i), "group": i / 3, "digest": digest})
	}
	return hosts, nil
}
