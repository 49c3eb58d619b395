package chaos

import (
	"context"
	"math/big"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rpc"
	"golang.org/x/sync/errgroup"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/ops/launch"
	"weft.dev/weft/internal/platform/health"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/lab/plant"
)

// wrongRuns adds one to the gas of every entry that runs in the node that WEFT_WRONG names, whatever its role.
var wrongRuns = []edit{
	{"evm/execute/execute.go", `"slices"`, `"os"; "slices"`},
	{"evm/execute/execute.go", "o.Digest = x.digest(*o)", `if slices.Contains(os.Args, os.Getenv("WEFT_WRONG")) { o.GasUsed++ }; o.Digest = x.digest(*o)`},
}

func TestPlantedWrongRunStillApplies(t *testing.T) { plant.Apply(t, t.TempDir(), wrongRuns) }

// TestPlantedWrongRun shows that a gateway or lane whose runs are wrong is stopped, and that a replica whose runs are wrong stops no gateway.
func TestPlantedWrongRun(t *testing.T) {
	plant.SkipUnlessAsked(t)
	binary := plant.Build(t, t.TempDir(), wrongRuns)

	t.Run("in a gateway", func(t *testing.T) {
		n := startWithWrongNode(t, binary, "gateway-1")
		n.until("gateway-1 is in quarantine", func() { _ = n.send(1) }) // it may be stopped at any moment
		n.until("weft node clear gateway-1", func() {})
		expectOnlyTheOther := func() {
			if n.send(1) == nil {
				t.Error("the stopped gateway gave a receipt")
			}
			must(t, n.send(0))
		}
		expectOnlyTheOther()

		for _, action := range []launch.Action{launch.Kill, launch.Start} {
			_, err := n.Do(t.Context(), action, "gateway-1")
			must(t, err)
		}
		time.Sleep(2 * time.Second) // in which it would have started, and the last report has aged
		n.until("weft node clear gateway-1", func() {})
		expectOnlyTheOther()
	})

	t.Run("in a lane", func(t *testing.T) {
		n := startWithWrongNode(t, binary, "lane-0")
		n.until("lane-0 is in quarantine", func() { _ = n.sendChain(0) })
		n.until("weft node clear lane-0", func() {})
		must(t, n.sendChain(0)) // in a gateway's lane
		must(t, n.sendChain(1))
		if problems := n.monitor.Look().Problems; slices.ContainsFunc(problems, func(p health.Problem) bool { return strings.Contains(p.Text, "clear gateway") }) {
			t.Errorf("a gateway was blamed too: %+v", problems)
		}
	})

	t.Run("in a replica", func(t *testing.T) {
		n := startWithWrongNode(t, binary, "host-0-2")
		for _, gateway := range []string{"gateway-0", "gateway-1"} {
			n.until("host-0-2 objects to what "+gateway, func() {
				must(t, n.send(0))
				must(t, n.send(1))
			})
		}
		time.Sleep(3 * time.Second) // in which it repeats its objections
		must(t, n.send(0))
		must(t, n.send(1))
	})
}

type wrongNetwork struct {
	*devnet.Network
	t       *testing.T
	monitor *health.Monitor
}

func startWithWrongNode(t *testing.T, binary, name string) *wrongNetwork {
	t.Parallel()
	n, err := devnet.Start(t.Context(), devnet.Config{
		Dir: filepath.Join(t.TempDir(), "run"), Binary: binary, Shape: cluster.Shape{Gateways: 2, Lanes: 1, Groups: 1}, Env: []string{"WEFT_WRONG=" + name},
	})
	must(t, err)
	t.Cleanup(n.Stop)
	operator, err := node.Dial(n.ClusterFile)
	must(t, err)
	t.Cleanup(operator.Close)
	return &wrongNetwork{n, t, health.NewMonitor(operator)}
}

// until repeats a step until weft status would show the words.
func (n *wrongNetwork) until(words string, step func()) {
	n.t.Helper()
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(100 * time.Millisecond) {
		step()
		problems := n.monitor.Look().Problems
		if i := slices.IndexFunc(problems, func(p health.Problem) bool { return strings.Contains(p.Text, words) }); i >= 0 {
			n.t.Log(problems[i].Text)
			return
		}
		if time.Now().After(deadline) {
			n.t.Fatalf("want %q, got %+v", words, problems)
		}
	}
}

// send waits for the receipt of a new sender's empty transaction.
func (n *wrongNetwork) send(gateway int) error { return n.sendNonces(gateway, 1) }

// sendChain sends so many nonces at once that they go to the lane.
func (n *wrongNetwork) sendChain(gateway int) error { return n.sendNonces(gateway, 20) }

func (n *wrongNetwork) sendNonces(gateway int, count uint64) error {
	ctx, cancel := context.WithTimeout(n.t.Context(), 20*time.Second)
	defer cancel()
	client, err := rpc.DialContext(ctx, n.URLs()[gateway])
	if err != nil {
		return err
	}
	defer client.Close()
	key, _ := crypto.GenerateKey()
	signer := types.LatestSignerForChainID(big.NewInt(cluster.DevChainID))
	var sends errgroup.Group
	for nonce := range count {
		raw, _ := types.MustSignNewTx(key, signer, &types.LegacyTx{Nonce: nonce, To: &common.Address{0xcc}, Gas: 21_000}).MarshalBinary()
		sends.Go(func() error {
			return client.CallContext(ctx, new(map[string]any), "eth_sendRawTransactionSync", hexutil.Bytes(raw))
		})
	}
	return sends.Wait()
}
