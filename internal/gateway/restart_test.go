//go:build slow

package gateway_test

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/rpc"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/launch"
	"weft.dev/weft/internal/platform/wait"
)

func TestAFilterOutlivesEachGateway(t *testing.T) {
	u := newUser(t)
	coin := u.deployToken()
	filter := u.call("eth_newFilter", object{"address": coin}).Str
	// sendAndPoll expects a poll to give what was sent since the last one.
	sendAndPoll := func(t *testing.T, gateway int) {
		client := u.at(gateway)
		client.TB = t
		receipt := client.call("eth_sendRawTransactionSync", u.next(coin, transfer(1)))
		client.equal("the filter's logs", client.call("eth_getFilterChanges", filter), receipt.Get("logs"))
	}
	gateways := network().File.WithRole(cluster.Gateway)
	for i, gateway := range gateways {
		t.Run("killed", func(t *testing.T) {
			breakUntilCleanup(t, launch.Kill, launch.Start, gateway.Name)
			sendAndPoll(t, 1-i)
		})
	}
	t.Run("paused", func(t *testing.T) {
		breakUntilCleanup(t, launch.Pause, launch.Resume, gateways[0].Name)
		sendAndPoll(t, 1)
	})
	sendAndPoll(t, 0)
}

// A balancer gives each request to the next gateway that passed its last health check. It has no stickiness, and never retries.
type balancer struct {
	gateways []cluster.Node
	healthy  []atomic.Bool
	turn     atomic.Uint64
}

func startBalancer(t *testing.T) (b *balancer, url string) {
	b = &balancer{gateways: network().File.WithRole(cluster.Gateway)}
	b.healthy = make([]atomic.Bool, len(b.gateways))
	var checking sync.WaitGroup
	t.Cleanup(checking.Wait)
	for i, gateway := range b.gateways {
		b.healthy[i].Store(true)
		checking.Go(func() {
			for range wait.Every(t.Context(), 50*time.Millisecond) {
				b.healthy[i].Store(healthOf(gateway.RPC) == http.StatusOK)
			}
		})
	}
	server := httptest.NewServer(&httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) {
		r.Out.URL.Scheme, r.Out.URL.Host = "http", b.pick()
	}})
	t.Cleanup(server.Close)
	return b, server.URL
}

func (b *balancer) pick() string {
	first := int(b.turn.Add(1))
	for n := range b.gateways {
		if i := (first + n) % len(b.gateways); b.healthy[i].Load() {
			return b.gateways[i].RPC
		}
	}
	return "nobody.invalid"
}

// healthOf returns the status of /readyz at an address, or 0 if nobody answers.
func healthOf(address string) int {
	response, err := http.Get("http://" + address + "/readyz")
	if err != nil {
		return 0
	}
	response.Body.Close()
	return response.StatusCode
}

func await(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !holds(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("this never happened: ", what)
		}
	}
}

// restart sends a gateway SIGTERM, and starts it again once it has ended.
func (b *balancer) restart(t *testing.T, i int) {
	gateway := b.gateways[i]
	do := func(action launch.Action) launch.Process {
		processes, err := network().Do(t.Context(), action, gateway.Name)
		if err != nil {
			t.Fatal(err)
		}
		return processes[0]
	}
	if err := syscall.Kill(do(launch.Status).PID, syscall.SIGTERM); err != nil {
		t.Fatal(err)
	}
	await(t, "the gateway fails its health check", func() bool { return healthOf(gateway.Ops) == http.StatusServiceUnavailable })
	await(t, "the gateway exits", func() bool { return do(launch.Status).PID == 0 })
	do(launch.Start)
	await(t, "the balancer uses the gateway again", func() bool { return healthOf(gateway.Ops) == http.StatusOK && b.healthy[i].Load() })
}

func TestARollingRestartShowsClientsNoError(t *testing.T) {
	b, url := startBalancer(t)
	coin := newUser(t).deployToken()
	var stop atomic.Bool
	var clients sync.WaitGroup
	defer clients.Wait()
	defer stop.Store(true)
	for range 8 {
		u := newUser(t)
		u.sends, _ = rpc.Dial(url)
		u.reads = u.sends
		filter := u.call("eth_newFilter", object{"address": coin, "topics": []any{nil, common.BytesToHash(u.address[:])}}).Str
		clients.Go(func() {
			for !stop.Load() {
				if err := u.sendAndHear(coin, filter); err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	for i := range b.gateways {
		b.restart(t, i)
	}
}

// sendAndHear makes a transfer, and expects the filter's next poll to have just its event.
func (u *user) sendAndHear(coin *common.Address, filter string) error {
	receipt, sendErr := u.try("eth_sendRawTransactionSync", u.next(coin, transfer(1)))
	changes, pollErr := u.try("eth_getFilterChanges", filter)
	if err := errors.Join(sendErr, pollErr); err != nil {
		return err
	}
	if changes.Raw != receipt.Get("logs").Raw {
		return fmt.Errorf("the filter gave %s, but the receipt has %s", changes.Raw, receipt.Get("logs").Raw)
	}
	return nil
}
