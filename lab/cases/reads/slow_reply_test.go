//go:build slow

package reads_test

import (
	"bytes"
	"io"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/gorilla/websocket"
	"github.com/tidwall/gjson"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/ops/launch"
	"weft.dev/weft/lab/testnet"
)

// pollUntilAnswered returns the numbers of the events of the first poll that succeeds.
func (c *client) pollUntilAnswered(filter string) []int {
	for deadline := time.Now().Add(time.Minute); ; {
		if events, err := c.Try("eth_getFilterChanges", filter); err == nil || time.Now().After(deadline) {
			return numbersOf(events)
		}
	}
}

// A reply is larger than the sockets hold, and its client is slow to read it. The gateway fails when it has written a part.
func TestAReplyThatWasOvertakenIsNeverFinished(t *testing.T) {
	const events = 50
	large := common.Address{0: 0xe1}
	begin := map[string]func(n *network, request []byte) io.Reader{
		"HTTP": func(n *network, request []byte) io.Reader {
			response, err := http.Post(n.URLs()[1], "application/json", bytes.NewReader(request))
			n.Must(err)
			n.T.Cleanup(func() { response.Body.Close() })
			return response.Body
		},
		"WebSocket": func(n *network, request []byte) io.Reader {
			conn := n.Client(1).WebSocket()
			n.Must(conn.WriteMessage(websocket.TextMessage, request))
			_, reply, err := conn.NextReader()
			n.Must(err)
			return reply
		},
	}
	for way, begin := range begin {
		for _, fault := range []string{"control", "paused", "cut off from the log"} {
			t.Run(way+", "+fault, func(t *testing.T) {
				genesis := map[common.Address]cluster.Account{large: {Nonce: 1, Code: common.FromHex("5f35620160005fa100")}} // as the emitter, with 88 KiB of data
				n := start(t, devnet.Config{Shape: cluster.Shape{Sequencers: 1, Groups: 1, Replicas: 1, Gateways: 2}, Genesis: genesis}, testnet.WithLinks)
				other, from := n.client(0), newAccount()
				filter := other.Call("eth_newFilter", object{"address": large}).Str
				var want []int
				for number := range events {
					other.Call("eth_sendRawTransactionSync", from.Sign(&large, common.Hash{31: byte(number)}.Bytes()))
					want = append(want, number)
				}
				reply := begin(n, testnet.Request("eth_getFilterChanges", filter))

				var given []int
				switch fault {
				case "paused":
					n.Do(launch.Pause, "gateway-1")
					given = other.pollUntilAnswered(filter)
					n.Do(launch.Resume, "gateway-1")
				case "cut off from the log":
					mend := n.Links.Part([]string{"gateway-1"}, n.Role(cluster.Sequencer))
					given = other.pollUntilAnswered(filter)
					mend()
				default:
					time.Sleep(6 * time.Second) // longer than a lease that is not renewed
				}
				text, err := io.ReadAll(reply)
				if err == nil {
					given = append(given, numbersOf(gjson.GetBytes(text, "result"))...)
				} else if fault == "control" {
					t.Fatal(err)
				}
				if given = append(given, other.pollUntilAnswered(filter)...); !slices.Equal(given, want) {
					t.Errorf("%d events were emitted, and %d were given", len(want), len(given))
				}
			})
		}
	}
}

// A poll's reply waits for a send in its batch, which times out after the gateway has been cut off from all other nodes.
func TestAGatewayThatIsCutOffGivesNoEventsThatItHasHeld(t *testing.T) {
	n := startGateways(t, 2)
	other, struck, early := n.client(0), n.client(1), newAccount()
	filter := other.Call("eth_newFilter", object{"address": emitter}).Str
	other.emit(newAccount(), 1)

	early.Nonce++
	answered := struck.holdPoll(filter, early, 2000)
	time.Sleep(500 * time.Millisecond)
	n.Links.Part([]string{"gateway-1"}, append(n.Role(cluster.Sequencer), "gateway-0"))
	held := <-answered
	if polled := other.pollUntilAnswered(filter); len(held)+len(polled) != 1 {
		t.Errorf("one event was emitted; the batch gave %d, and the other gateway %v", len(held), polled)
	}
}
