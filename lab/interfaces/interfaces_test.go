// Package interfaces times what clients call besides eth_sendRawTransactionSync, which weft bench times. It uses only
// JSON-RPC, so it can time any release's dev network:
//
//	go test ./lab/interfaces -bench . -rpc http://127.0.0.1:8545
package interfaces

import (
	"bytes"
	"flag"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/gorilla/websocket"
	"github.com/holiman/uint256"
	"github.com/tidwall/gjson"

	"weft.dev/weft/lab/testnet"
)

var (
	url    = flag.String("rpc", "", "the URL of a dev network's gateway")
	client = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: manyClients}, Timeout: testnet.Patience}
)

const manyClients = 128

// repeater reads so many slots as its calldata says, emits an event for each, and returns as many words.
var repeater = testnet.Assemble(0, vm.CALLDATALOAD,
	testnet.Label("again"), vm.DUP1, vm.SLOAD, vm.DUP2, 32, 0, vm.LOG2, 1, vm.SWAP1, vm.SUB, vm.DUP1, testnet.To("again"), vm.JUMPI,
	0, vm.CALLDATALOAD, 32, vm.MUL, 0, vm.RETURN)

// A scene is a new repeater, and calldata for it.
type scene struct {
	*testing.B
	contract common.Address
	size     int
}

func (s scene) data() hexutil.Bytes { return uint256.NewInt(uint64(s.size)).PaddedBytes(32) }

// call returns a result, or fails the benchmark.
func (s scene) call(method string, params ...any) gjson.Result {
	response, err := client.Post(*url, "application/json", bytes.NewReader(testnet.Request(method, params...)))
	if err != nil {
		s.Error(err)
		return gjson.Result{}
	}
	defer response.Body.Close()
	var reply strings.Builder
	reply.Grow(int(max(response.ContentLength, 0)))
	_, err = io.Copy(&reply, response.Body)
	result := gjson.Get(reply.String(), "result")
	s.expect(err == nil && result.Exists(), "%s gave %.300s, %v", method, reply.String(), err)
	return result
}

func (s scene) expect(holds bool, format string, args ...any) {
	if !holds {
		s.Errorf(format, args...)
	}
}

// each makes b.N calls with so many clients, and reports their waits.
func (s scene) each(clients int, do func(i int)) {
	waits := make([]time.Duration, s.N)
	var taken atomic.Int64
	var running sync.WaitGroup
	s.ResetTimer()
	for range clients {
		running.Go(func() {
			for i := int(taken.Add(1)) - 1; i < s.N && !s.Failed(); i = int(taken.Add(1)) - 1 {
				began := time.Now()
				do(i)
				waits[i] = time.Since(began)
			}
		})
	}
	running.Wait()
	s.StopTimer()
	slices.Sort(waits)
	s.ReportMetric(waits[s.N/2].Seconds()*1e3, "p50-ms")
	s.ReportMetric(waits[s.N*99/100].Seconds()*1e3, "p99-ms")
}

// inScenes runs a benchmark small and large, with one client and with many.
func inScenes(b *testing.B, run func(s scene, clients int)) {
	if *url == "" {
		b.Skip("it needs -rpc")
	}
	for _, size := range []int{1, 200} {
		for _, clients := range []int{1, manyClients} {
			b.Run(fmt.Sprintf("size=%d/clients=%d", size, clients), func(b *testing.B) {
				s := scene{B: b, size: size}
				receipt := s.call("eth_sendRawTransactionSync", fromNewcomer(nil, testnet.Creation(repeater)))
				s.contract = common.HexToAddress(receipt.Get("contractAddress").Str)
				run(s, clients)
			})
		}
	}
}

// fromNewcomer signs with a random key, since the network may have served an earlier run.
func fromNewcomer(to *common.Address, data []byte) hexutil.Bytes {
	key, _ := crypto.GenerateKey() // crypto/rand does not fail
	return testnet.Dev.Sign(key, 0, to, 3_000_000, data)
}

func (s scene) sign(count int) []hexutil.Bytes {
	signed := make([]hexutil.Bytes, count)
	for i := range signed {
		signed[i] = fromNewcomer(&s.contract, s.data())
	}
	return signed
}

func eventsIn(text string) int { return strings.Count(text, `"logIndex"`) }

func BenchmarkSendAndPoll(b *testing.B) {
	inScenes(b, func(s scene, clients int) {
		signed := s.sign(s.N)
		s.each(clients, func(i int) {
			hash := s.call("eth_sendRawTransaction", signed[i]).Str
			var receipt gjson.Result
			for receipt.Type == gjson.Null && !s.Failed() {
				receipt = s.call("eth_getTransactionReceipt", hash)
			}
			s.expect(eventsIn(receipt.Raw) == s.size, "the receipt is %.300s", receipt.Raw)
		})
	})
}

func BenchmarkCall(b *testing.B) {
	inScenes(b, func(s scene, clients int) {
		s.each(clients, func(int) {
			output := s.call("eth_call", map[string]any{"to": s.contract, "data": s.data()}, "latest").Str
			s.expect(len(output) == 2+64*s.size, "the output is %.300s", output)
		})
	})
}

func BenchmarkEstimateGas(b *testing.B) {
	inScenes(b, func(s scene, clients int) {
		used := testnet.Quantity(s.call("eth_sendRawTransactionSync", s.sign(1)[0]).Get("gasUsed"))
		s.each(clients, func(int) {
			gas := testnet.Quantity(s.call("eth_estimateGas", map[string]any{"to": s.contract, "data": s.data()}))
			s.expect(gas >= used, "the estimate is %d, and a transaction uses %d", gas, used)
		})
	})
}

func BenchmarkGetLogs(b *testing.B) {
	const transactions = 10
	inScenes(b, func(s scene, clients int) {
		query := map[string]any{"address": s.contract, "fromBlock": s.call("eth_blockNumber").Str}
		for _, raw := range s.sign(transactions) {
			query["toBlock"] = s.call("eth_sendRawTransactionSync", raw).Get("blockNumber").Str
		}
		s.each(min(clients, 16), func(int) { // more large replies at once would pass one client's share of memory
			found := eventsIn(s.call("eth_getLogs", query).Raw)
			s.expect(found == transactions*s.size, "it found %d events", found)
		})
	})
}

// The time is from a send until every subscriber has all its events.
func BenchmarkSubscription(b *testing.B) {
	inScenes(b, func(s scene, clients int) {
		sockets, signed := make([]*websocket.Conn, clients), s.sign(s.N)
		for i := range sockets {
			sockets[i] = s.subscribe()
			defer sockets[i].Close()
		}
		s.each(1, func(i int) {
			var hearing sync.WaitGroup
			for _, socket := range sockets {
				hearing.Go(func() {
					for heard := 0; heard < s.size && !s.Failed(); heard++ {
						_, event, err := socket.ReadMessage()
						s.expect(err == nil && bytes.Contains(event, []byte(`"logIndex"`)), "a subscriber got %.300s, %v", event, err)
					}
				})
			}
			s.call("eth_sendRawTransactionSync", signed[i])
			hearing.Wait()
		})
	})
}

func (s scene) subscribe() *websocket.Conn {
	socket, _, err := websocket.DefaultDialer.Dial(strings.Replace(*url, "http", "ws", 1), nil)
	if err == nil {
		_ = socket.SetReadDeadline(time.Now().Add(testnet.Patience)) // if it fails, so does the read
		err = socket.WriteMessage(websocket.TextMessage, testnet.Request("eth_subscribe", "logs", map[string]any{"address": s.contract}))
	}
	if err == nil {
		_, _, err = socket.ReadMessage()
	}
	if err != nil {
		s.Fatal(err)
	}
	return socket
}
