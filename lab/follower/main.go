// Command follower times the subscription to transactions, as one consumer that reads every transaction's position.
// It goes on at the next gateway when a connection ends, and fails if a position is skipped or repeated.
//
//	follower [flags] ws://GATEWAY…
//
// See journal/a-stream-that-keeps-up.md.
package main

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"math/big"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/rpc"
	"github.com/gorilla/websocket"
	"github.com/tidwall/gjson"

	"weft.dev/weft/lab/testnet"
)

var (
	back      = flag.Uint64("back", 0, "begin so many positions before the end of the log, and stop at that end")
	duration  = flag.Duration("duration", 10*time.Second, "stop after so long")
	addresses = flag.Int("addresses", 0, "name so many small addresses, which select next to nothing")
)

var errBroken = errors.New("the stream has a gap or a repeat")

type follower struct {
	through, goal       uint64
	transactions, bytes int
	until               time.Time
}

func main() {
	flag.Parse()
	client, err := rpc.Dial(flag.Arg(0))
	if err != nil {
		log.Fatal(err)
	}
	end := func() uint64 {
		var position hexutil.Uint64
		_ = client.Call(&position, "weft_position") // that gateway may have been killed
		return uint64(position)
	}
	f, began := &follower{goal: end(), until: time.Now().Add(*duration)}, time.Now()
	if f.through = f.goal - min(*back, f.goal); *back == 0 {
		f.goal = 1 << 63
	}
	first := f.through
	for i := 0; !f.isDone(); i++ {
		if err := f.read(flag.Arg(i % flag.NArg())); errors.Is(err, errBroken) {
			log.Fatal(err)
		} else if !f.isDone() {
			log.Print(err)
			time.Sleep(100 * time.Millisecond)
		}
	}
	took := time.Since(began).Seconds()
	fmt.Printf("%d positions in %.3f s: %.0f a second. %d transactions, %.1f MB. It ended %d positions behind\n",
		f.through-first, took, float64(f.through-first)/took, f.transactions, float64(f.bytes)/1e6, max(end(), f.through)-f.through)
}

func (f *follower) isDone() bool { return f.through >= f.goal || time.Now().After(f.until) }

func (f *follower) read(url string) error {
	conn, _, err := websocket.DefaultDialer.Dial(url, nil)
	if err != nil {
		return err
	}
	defer conn.Close()
	options := testnet.Object{"after": hexutil.Uint64(f.through)}
	if named := make([]common.Address, *addresses); len(named) > 0 {
		for i := range named {
			named[i] = common.BigToAddress(big.NewInt(1<<40 + int64(i)))
		}
		options["addresses"] = named
	}
	err = errors.Join(conn.SetReadDeadline(f.until), conn.WriteMessage(websocket.TextMessage, testnet.Request("eth_subscribe", "transactions", options)))
	for text := new(bytes.Buffer); err == nil && !f.isDone(); text.Reset() {
		var frame io.Reader
		if _, frame, err = conn.NextReader(); err != nil {
			break
		}
		if _, err = text.ReadFrom(frame); err == nil {
			err = f.take(gjson.Parse(text.String()))
		}
	}
	return err
}

func (f *follower) take(frame gjson.Result) error {
	after := frame.Get("params.result.after")
	if !after.Exists() {
		if failure := frame.Get("error"); failure.Exists() {
			return errors.New(failure.Raw)
		}
		return nil
	}
	last, isWhole := f.through, testnet.Quantity(after) == f.through
	for _, field := range frame.Get("params.result.transactions.#.position").Array() {
		position := testnet.Quantity(field)
		last, isWhole = position, isWhole && position > last
		f.transactions++
	}
	f.through, f.bytes = testnet.Quantity(frame.Get("params.result.through")), f.bytes+len(frame.Raw)
	if !isWhole || last > f.through {
		return fmt.Errorf("%w: %.200s", errBroken, frame.Raw)
	}
	return nil
}
