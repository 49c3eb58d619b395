package teamadmin_test

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/tidwall/gjson"

	"weft.dev/weft/internal/gateway/jsonrpc"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/clocktest"
)

func TestAStreamIsHeldToItsTeamsRateInBytesAndNotEnded(t *testing.T) {
	if clocktest.Run(t, TestAStreamIsHeldToItsTeamsRateInBytesAndNotEnded) {
		return
	}
	const count, callsPerSecond = 40, 4
	n := start(t)
	key := n.addTeam(protocol.TeamChange{Name: "slow", CallsPerSecond: new(int64(callsPerSecond))})
	writer := n.dial("ws", 0, n.addTeam(protocol.TeamChange{Name: "writer"}))
	logger := n.runs(writer, sign(newSender(), 0, nil, program.New().ReturnViaCodeCopy(program.New().Push(64<<10).Push(0).Op(vm.LOG0).Bytes()).Bytes())).ContractAddress
	for range count {
		n.runs(writer, sign(newSender(), 0, &logger, nil))
	}

	messages, began := make(chan json.RawMessage), time.Now()
	s, err := n.dial("ws", 1, key).EthSubscribe(t.Context(), messages, "transactions", map[string]any{"after": 0, "addresses": []common.Address{logger}})
	if err != nil {
		t.Fatal(err)
	}
	bytes := 0
	for got := int64(0); got < count; {
		select {
		case m := <-messages:
			got, bytes = got+gjson.GetBytes(m, "transactions.#").Int(), bytes+len(m)
		case err := <-s.Err():
			t.Fatal(err)
		}
	}
	if took, due := time.Since(began), time.Duration(bytes/jsonrpc.BytesPerEvent/callsPerSecond)*time.Second; took < due-3*time.Second || took > due*5/4 {
		t.Errorf("%d bytes took %v, and should have taken about %v", bytes, took, due)
	}
}
