//go:build slow

package e2e

import (
	"bytes"
	"context"
	"fmt"
	"math/big"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/accounts/abi"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/gorilla/websocket"

	"weft.dev/weft/lab/hostile"
)

// A stranger has no key, and takes all that one IP address is allowed. It has another address than the dapp's users.
type stranger struct {
	t      *testing.T
	url    string
	client *hostile.Client

	attacking context.Context
	cancel    context.CancelFunc
	attacks   sync.WaitGroup

	mu      sync.Mutex
	answers map[[2]string]bool // what it did, and what it was told
}

func newStranger(t *testing.T, url string) *stranger {
	s := &stranger{t: t, url: url, client: hostile.Dial(url), answers: map[[2]string]bool{}}
	s.attacking, s.cancel = context.WithCancel(t.Context())
	t.Cleanup(s.stop)
	return s
}

// stop ends the attacks, and waits for their last answers.
func (s *stranger) stop() {
	s.cancel()
	s.attacks.Wait()
	s.client.Close()
}

func (s *stranger) repeat(every time.Duration, act func()) {
	s.attacks.Go(func() {
		for ; s.attacking.Err() == nil; time.Sleep(every) {
			act()
		}
	})
}

// startSigning takes gas and state, with long messages in a guestbook. Each batch has more gas than its share of the burst.
func (s *stranger) startSigning(what string, guestbook common.Address) {
	s.repeat(200*time.Millisecond, func() {
		s.batch(what, 32, func() []byte { return hostile.Request("eth_sendRawTransactionSync", longMessage(guestbook)) })
	})
}

// startReading takes its whole rate of calls, with filters, reads and ever more subscriptions.
func (s *stranger) startReading() {
	s.repeat(time.Second, s.subscribe)
	for _, request := range [][]byte{hostile.Request("eth_newFilter", map[string]any{}), hostile.Request("eth_getBalance", common.Address{1}, "latest")} {
		for range 2 {
			s.repeat(500*time.Millisecond, func() { s.batch("reads", 1000, func() []byte { return request }) })
		}
	}
}

// longMessage signs a guestbook from a new account, with about 5 KB of state and 1.1 million gas.
func longMessage(guestbook common.Address) hexutil.Bytes {
	// None of this can fail.
	key, _ := crypto.GenerateKey()
	text, _ := abi.NewType("string", "", nil)
	arguments, _ := abi.Arguments{{Type: text}}.Pack(strings.Repeat("spam", 380))
	data := slices.Concat(crypto.Keccak256([]byte("sign(string)"))[:4], arguments)
	signer := types.LatestSignerForChainID(big.NewInt(dappChainID))
	raw, _ := types.MustSignNewTx(key, signer, &types.DynamicFeeTx{To: &guestbook, Data: data, Gas: 2_000_000}).MarshalBinary()
	return raw
}

func (s *stranger) batch(what string, calls int, request func() []byte) {
	requests := make([][]byte, calls)
	for i := range requests {
		requests[i] = request()
	}
	if replies, err := s.client.Post(s.t.Context(), fmt.Appendf(nil, "[%s]", bytes.Join(requests, []byte{','}))); err == nil {
		for _, message := range replies.Get("#.error.message").Array() {
			s.note(what, message.Str)
		}
	}
}

// subscribe opens one more WebSocket, with many subscriptions to all events and to none. It stays open until the attacks end.
func (s *stranger) subscribe() {
	dialer := websocket.Dialer{NetDialContext: hostile.Connect}
	socket, _, err := dialer.DialContext(s.attacking, strings.Replace(s.url, "http", "ws", 1), nil)
	if err != nil {
		return
	}
	context.AfterFunc(s.attacking, func() { socket.Close() })
	s.attacks.Go(func() {
		for _, message, err := socket.ReadMessage(); err == nil; _, message, err = socket.ReadMessage() {
			if bytes.Contains(message, []byte("eth_subscription")) {
				s.note("subscriptions", "an event")
			}
		}
	})
	for i := range 200 {
		filter := map[string]any{}
		if i%20 > 0 {
			filter["topics"] = []common.Hash{{byte(i)}}
		}
		if socket.WriteMessage(websocket.TextMessage, hostile.Request("eth_subscribe", "logs", filter)) != nil {
			return
		}
	}
}

func (s *stranger) note(what, answer string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.answers[[2]string{what, answer}] = true
}

// got reports whether something that it did was ever answered with these words.
func (s *stranger) got(what, words string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	for answer := range s.answers {
		if answer[0] == what && strings.Contains(answer[1], words) {
			return true
		}
	}
	return false
}
