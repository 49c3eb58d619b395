// Command forestage measures one forerunner alone: its real process, over sockets with TLS, on the log of a real run.
//
//	forestage record CLUSTER_FILE LOG   saves the log of a network that has pruned nothing
//	forestage [flags] play LOG          has a forerunner follow its last entries, and checks every run
//
// This process stands in for the relay and for the finishers. It asks for the whole outcome of every entry, which is three times
// what each of three forerunners is asked for. See journal/forerunners.md.
package main

import (
	"bufio"
	"context"
	"encoding/binary"
	"flag"
	"fmt"
	"os"
	"os/signal"

	"weft.dev/weft/internal/forerunner"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/node"
)

var (
	last    = flag.Int("last", 500_000, "ask for so many entries at the log's end. The first tenth of them are not timed")
	rate    = flag.Float64("rate", 0, "entries a second; 0 is as fast as the forerunner goes")
	prefix  = flag.String("prefix", "", `start the forerunner under this command, such as "taskset -c 0-7"`)
	profile = flag.String("profile", "", "write a profile of the forerunner's first timed two seconds to this file")
)

func main() {
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	var err error
	switch args := flag.Args(); {
	case len(args) == 3 && args[0] == "record":
		err = record(ctx, args[1], args[2])
	case len(args) == 2 && args[0] == "play":
		err = play(ctx, args[1])
	case len(args) == 3 && args[0] == "serve": // only play starts this
		err = serve(ctx, args[1], args[2])
	default:
		err = fmt.Errorf("usage: forestage record CLUSTER_FILE LOG, or forestage [flags] play LOG")
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func serve(ctx context.Context, clusterFile, dir string) error {
	config, err := node.Prepare(ctx, clusterFile, forerunnerName, dir)
	if err != nil {
		return err
	}
	return node.Serve(ctx, config, forerunner.Run)
}

// record writes each compressed batch after its length.
func record(ctx context.Context, clusterFile, path string) error {
	network, err := node.Dial(clusterFile)
	if err != nil {
		return err
	}
	defer network.Close()
	head, err := network.Latest(ctx)
	if err != nil {
		return err
	}
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	defer file.Close()
	out := bufio.NewWriter(file)
	for seq := uint64(0); seq < head.Seq; {
		reply, err := protocol.Tail.Call(ctx, network.Relays()[0].Peer, &protocol.TailRequest{After: seq})
		if err != nil {
			return err
		}
		for _, b := range reply.Batches {
			_, _ = out.Write(append(binary.AppendUvarint(nil, uint64(len(b))), b...)) // Flush returns the error
			seq++
		}
	}
	return out.Flush()
}
