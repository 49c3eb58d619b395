package main

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/rpc"
	"golang.org/x/sync/errgroup"

	"weft.dev/weft/lab/bench"
	"weft.dev/weft/lab/testnet"
)

const bystanderGap = 10 * time.Millisecond

// withBystander has another client send for as long as a fault lasts, and prints its waits. The fault may be nil.
func withBystander(url string, fault bench.Fault) bench.Fault {
	return func(ctx context.Context, group int, over <-chan struct{}) error {
		var both errgroup.Group
		if fault != nil {
			both.Go(func() error { return fault(ctx, group, over) })
		}
		both.Go(func() error { return standBy(ctx, url, over) })
		return both.Wait()
	}
}

// standBy sends transactions of new senders, which touch nothing that the load does. Gateways tell clients by their addresses.
func standBy(ctx context.Context, url string, over <-chan struct{}) error {
	dialer := &net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 2)}}
	transport := &http.Transport{DialContext: dialer.DialContext, MaxIdleConnsPerHost: 100}
	defer transport.CloseIdleConnections()
	client, err := rpc.DialOptions(ctx, url, rpc.WithHTTPClient(&http.Client{Transport: transport, Timeout: testnet.Patience}))
	if err != nil {
		return err
	}
	var (
		sending sync.WaitGroup
		mu      sync.Mutex
		waits   []time.Duration
		failed  int
	)
	send := func() {
		raw, began := testnet.Call(common.Address{1}, nil), time.Now()
		err := client.CallContext(ctx, nil, "eth_sendRawTransactionSync", raw)
		mu.Lock()
		defer mu.Unlock()
		if waits = append(waits, time.Since(began).Round(time.Millisecond)); err != nil {
			failed++
		}
	}
	for ticks := time.Tick(bystanderGap); ; {
		sending.Go(send)
		select {
		case <-ticks:
		case <-over:
			sending.Wait()
			slices.Sort(waits)
			fmt.Printf("a bystander's %d sends: p50 %v, p99 %v, %d failed\n", len(waits), waits[len(waits)/2], waits[len(waits)*99/100], failed)
			return nil
		}
	}
}
