//go:build ignore

// This program makes a release's network.zip. It speaks that release's wire protocol, so copy the folder sample
// into a checkout of the release, and run it there. It takes a minute and a half:
//
//	go build -o /tmp/weft ./cmd/weft
//	go run lab/upgrade/sample/make/main.go -weft /tmp/weft -out network.zip
//
// Where the kill falls is chance. TestTheStoredNetworkHasWhatItIsFor says whether the result will do.
package main

import (
	"archive/zip"
	"bytes"
	"context"
	"crypto/ecdsa"
	"crypto/sha256"
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rpc"
	"github.com/tidwall/gjson"

	"weft.dev/weft/internal/model/placement"
	"weft.dev/weft/lab/mispredict"
	"weft.dev/weft/lab/testnet"
	"weft.dev/weft/lab/upgrade/sample"
)

var (
	binary = flag.String("weft", "", "the release's binary")
	out    = flag.String("out", "network.zip", "the file to write")
	port   = flag.Int("port", 20545, "the first gateway's port")
)

const dir, groups = sample.NetworkFolder, 2

var (
	probeCode = testnet.Assemble(
		0, vm.CALLDATALOAD, vm.BLOCKHASH, vm.DUP1, 0, vm.MSTORE, 0, vm.CALLDATALOAD, vm.SSTORE,
		vm.PREVRANDAO, vm.DUP1, 32, vm.MSTORE, 0, vm.CALLDATALOAD, vm.NOT, vm.SSTORE,
		0, vm.CALLDATALOAD, 64, 0, vm.LOG1, 64, 0, vm.RETURN)
	// With one byte of input it reverts after its logs.
	counterCode = testnet.Assemble(
		0, vm.CALLDATALOAD, vm.SLOAD, 1, vm.ADD, vm.DUP1, 0, vm.CALLDATALOAD, vm.SSTORE,
		vm.CALLER, vm.DUP2, 0, vm.CALLDATALOAD, vm.ADD, vm.SSTORE, 0, 0, vm.LOG1, vm.CALLER, 0, 0, vm.LOG1,
		vm.CALLDATASIZE, 1, vm.EQ, testnet.To("revert"), vm.JUMPI, vm.STOP, testnet.Label("revert"), 4, 0, vm.REVERT)
)

type maker struct {
	sample.Facts
	work string
	mu   sync.Mutex // guards Saved
}

func main() {
	flag.Parse()
	m := &maker{work: must(os.MkdirTemp("", "sample"))}
	defer os.RemoveAll(m.work)
	m.runAndKill()
	killedAt := time.Now()
	check(os.CopyFS(m.path("copy"), os.DirFS(m.path(dir))))
	m.ask(killedAt)
	m.pack()
}

func (m *maker) runAndKill() {
	stop := m.dev(dir, "--groups", fmt.Sprint(groups), "--replicas", "2", "--relays", "1", "--gateways", "2", "--retention", "36500d", "--rtt", "10ms")
	defer stop()
	m.RevokedKey = m.weft("team", "add", "payments", "--dir", dir)
	m.Key = m.weft("team", "set", "payments", "--new-key", "--dir", dir)
	time.Sleep(2 * time.Second) // until the gateways know the keys
	team, anybody, payer := dial(0, m.Key), dial(1, ""), &testnet.Account{Key: deployerKey(), Gas: 3_000_000}
	send := func(to *common.Address, data []byte) gjson.Result {
		return call(team, "eth_sendRawTransactionSync", payer.Sign(to, data))
	}
	m.Probe = common.HexToAddress(send(nil, testnet.Creation(probeCode)).Get("contractAddress").Str)
	m.Counter = common.HexToAddress(send(nil, testnet.Creation(counterCode)).Get("contractAddress").Str)
	m.weft("team", "sponsor", "payments", m.Probe.Hex(), "--dir", dir)
	m.Filter = call(anybody, "eth_newFilter", testnet.Object{"address": m.Counter}).Str

	// The sequencers make a snapshot every 20 s, and an ancestry reaches back 25.6 s. Each backup has history seal a segment.
	for second := range 27 {
		next := time.Now().Add(time.Second)
		head := testnet.Quantity(call(anybody, "eth_blockNumber"))
		for _, back := range []uint64{0, 1, 100, 200, 255, 256, 260} {
			send(&m.Probe, word(head-min(back, head)))
		}
		send(&m.Counter, make([]byte, second%2))
		go m.burst(2)
		go m.makeVoids()
		call(anybody, "eth_getFilterChanges", m.Filter)
		switch second {
		case 5:
			m.weft("move", m.Probe.Hex(), "--to", fmt.Sprint(1-placement.ByHash(m.Probe, groups)), "--dir", dir)
		case 2, 8, 10, 12, 14:
			m.weft("backup", "--cluster", dir+"/cluster.json", "--to", "scratch")
		case 18:
			m.weft("team", "revoke", "payments", "--key", fmt.Sprintf("%.4x", sha256.Sum256([]byte(m.RevokedKey))), "--dir", dir)
			m.weft("dev", "kill", "host-0-1", "host-1-1", "--dir", dir) // they will run again what the others have stored
		case 21:
			m.BackupBlock = head
			m.weft("backup", "--cluster", dir+"/cluster.json", "--to", sample.BackupFolder)
		case 24:
			m.weft("team", "add", "late", "--state", "1MiB", "--dir", dir)
		}
		time.Sleep(time.Until(next))
	}

	m.makeVoids()
	for range 20 {
		go m.burst(4)
		time.Sleep(10 * time.Millisecond)
	}
	m.weft("dev", "kill", "role:gateway", "role:host", "--dir", dir)
	time.Sleep(700 * time.Millisecond) // so that every sequencer has the same entries
	m.weft("dev", "kill", "role:sequencer", "role:relay", "--dir", dir)
	time.Sleep(4 * time.Second) // until history saves what it has not sealed
	m.weft("dev", "kill", "all", "--dir", dir)
}

// deployerKey returns a key whose first two contracts begin in one group. So once the first has moved, each group has work.
func deployerKey() *ecdsa.PrivateKey {
	for {
		key := must(crypto.GenerateKey())
		deployer := crypto.PubkeyToAddress(key.PublicKey)
		if placement.ByHash(crypto.CreateAddress(deployer, 0), groups) == placement.ByHash(crypto.CreateAddress(deployer, 1), groups) {
			return key
		}
	}
}

// burst has new senders call a new count twice each, through both gateways.
func (m *maker) burst(senders int) {
	count := word(rand.Uint64())
	for i := range senders {
		go func(key *ecdsa.PrivateKey) {
			gateway := dial(i%2, "")
			defer gateway.Close()
			for nonce := range uint64(2) {
				var hash common.Hash
				if gateway.Call(&hash, "eth_sendRawTransaction", testnet.Dev.Sign(key, nonce, &m.Counter, 200_000, count)) == nil {
					m.noteSaved(hash)
				}
			}
		}(must(crypto.GenerateKey()))
	}
}

// makeVoids saves two transactions of a new sender with attempts that claim no key, and has a gateway
// retry the first. The second is then void, and has no other attempt until a gateway adopts it.
func (m *maker) makeVoids() {
	key, count := must(crypto.GenerateKey()), word(rand.Uint64())
	first, second := testnet.Dev.Sign(key, 0, &m.Counter, 200_000, count), testnet.Dev.Sign(key, 1, &m.Counter, 200_000, count)
	for _, raw := range []hexutil.Bytes{first, second} {
		check(mispredict.Submit(context.Background(), m.path(dir+"/cluster.json"), raw))
		m.noteSaved(crypto.Keccak256Hash(raw))
	}
	gateway := dial(1, "")
	defer gateway.Close()
	call(gateway, "eth_sendRawTransactionSync", first)
}

func (m *maker) noteSaved(hash common.Hash) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.Saved = append(m.Saved, hash)
}

// ask resumes the copy, and records its answers about the blocks from before the kill.
func (m *maker) ask(killedAt time.Time) {
	time.Sleep(time.Second)
	stop := m.dev("copy")
	defer stop()
	gateway := dial(0, "")
	time.Sleep(15 * time.Second) // until the unsettled attempts have ended
	m.Teams = json.RawMessage(m.weft("team", "list", "--json", "--dir", "copy"))
	for testnet.Quantity(call(gateway, "eth_getBlockByNumber", hexutil.Uint64(m.LastBlock+4), false).Get("timestamp")) <= uint64(killedAt.Unix()) {
		m.LastBlock++
	}
	for number := range m.LastBlock + 1 {
		record := func(method string, params ...any) gjson.Result {
			result := call(gateway, method, params...)
			m.Answers = append(m.Answers, sample.Answer{Block: number, Method: method, Params: params, Result: json.RawMessage(result.Raw)})
			return result
		}
		n := hexutil.Uint64(number)
		block := record("eth_getBlockByNumber", n, true)
		record("eth_getBlockReceipts", n)
		if number%20 == 0 && number > 0 {
			record("eth_getBlockByHash", block.Get("hash").Str, false)
			record("eth_getLogs", testnet.Object{"fromBlock": n - 20, "toBlock": n})
			record("eth_getLogs", testnet.Object{"fromBlock": "0x0", "toBlock": n, "address": m.Probe})
			record("debug_traceBlockByNumber", n, testnet.Object{"tracer": "callTracer"})
		}
		for i, tx := range block.Get("transactions").Array() {
			if hash := tx.Get("hash").Str; i == 0 && number%20 == 0 || i > 0 && i < 4 {
				record("eth_getTransactionByHash", hash)
				record("eth_getTransactionReceipt", hash)
				record("debug_traceTransaction", hash, testnet.Object{"tracer": "callTracer", "tracerConfig": testnet.Object{"withLog": true}})
				if i == 1 {
					record("debug_traceTransaction", hash)
				}
			}
		}
	}
}

// pack leaves out the certificates, the logs, and the one path that the release stores.
func (m *maker) pack() {
	for _, name := range []string{"copy", "scratch", dir + "/certs", dir + "/logs", dir + "/control.json"} {
		check(os.RemoveAll(m.path(name)))
	}
	for _, saved := range must(filepath.Glob(m.path(sample.BackupFolder + "/cluster.json*"))) { // and its spare
		check(os.WriteFile(saved, bytes.ReplaceAll(must(os.ReadFile(saved)), []byte(m.work), nil), 0o644))
	}
	check(os.WriteFile(m.path(sample.FactsFile), must(json.Marshal(m.Facts)), 0o644))
	var packed bytes.Buffer
	w := zip.NewWriter(&packed)
	check(w.AddFS(os.DirFS(m.work)))
	check(w.Close())
	check(os.WriteFile(*out, packed.Bytes(), 0o644))
}

func (m *maker) path(name string) string { return filepath.Join(m.work, name) }

// dev runs a network until stop is called.
func (m *maker) dev(dir string, flags ...string) (stop func()) {
	command := exec.Command(*binary, append([]string{"dev", "--dir", dir, "--port", fmt.Sprint(*port)}, flags...)...)
	command.Dir, command.Stderr = m.work, os.Stderr
	output := must(command.StdoutPipe())
	check(command.Start())
	for word := ""; word != "Ready."; {
		must(fmt.Fscan(output, &word))
	}
	return func() {
		check(command.Process.Signal(os.Interrupt))
		_ = command.Wait() // it ends by the signal
	}
}

func (m *maker) weft(args ...string) string {
	command := exec.Command(*binary, args...)
	command.Dir, command.Stderr = m.work, os.Stderr
	return strings.TrimSpace(string(must(command.Output())))
}

func dial(gateway int, key string) *rpc.Client {
	return must(rpc.Dial(fmt.Sprintf("http://127.0.0.1:%d/?key=%s", *port+gateway, key)))
}

func call(gateway *rpc.Client, method string, params ...any) gjson.Result {
	var result json.RawMessage
	if err := gateway.Call(&result, method, params...); err != nil {
		log.Panicf("%s%v: %v", method, params, err)
	}
	return gjson.ParseBytes(result)
}

func word(n uint64) []byte { return common.HexToHash(hexutil.EncodeUint64(n)).Bytes() }

func must[T any](value T, err error) T {
	check(err)
	return value
}

func check(err error) {
	if err != nil {
		log.Panic(err)
	}
}
