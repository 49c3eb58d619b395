package membership

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/health"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/internal/platform/sockets"
	"weft.dev/weft/internal/platform/wait"
)

// GiveUpAssumes is what GiveUp takes the operator's word for.
const GiveUpAssumes = `This assumes two things that no sequencer can check:
  1. The named sequencers are off, not just paused or cut off, and stay off until they have been replaced.
  2. The others have the disks that they last ran on. None was put back from a snapshot or a copy.
If either is false, saved transactions may be lost. The log then stops as soon as it hears a node that has seen them.`

const giveUpCallTime = 2 * time.Second

// GiveUp has the sequencers that wait to hear from the named ones go on without them. It needs no leader, and returns once there is one.
func GiveUp(ctx context.Context, over sockets.Network, path string, names []string, out io.Writer) error {
	file, err := cluster.Load(path)
	if err != nil {
		return err
	}
	network, err := node.Dial(path)
	if err != nil {
		return err
	}
	network = network.Over(over)
	defer network.Close()
	useNewestList(network, file.Version)
	sequencers := network.WithRole(cluster.Sequencer)
	answers := health.AskAll(sequencers, protocol.Health, &protocol.None{})
	for _, name := range names {
		if m := network.Member(name); m == nil || m.Role == cluster.Gateway || m.Role == cluster.Lane || m.Role == cluster.Forerunner {
			return fmt.Errorf("the network of %s has no sequencer %q, and no such node that keeps data", path, name)
		} else if answers[name] != nil {
			return fmt.Errorf("%s is running, so it is not gone: nothing was changed", name)
		}
	}
	others := slices.DeleteFunc(slices.Clone(sequencers), func(m *peers.Member) bool { return slices.Contains(names, m.Name) })
	if len(others) == 0 {
		return fmt.Errorf("that leaves no sequencer: see \"A whole network\" in docs/recovery.md")
	}
	for _, m := range others {
		if answers[m.Name] == nil {
			return fmt.Errorf("%s does not answer either. Start it, or name it too if it is gone: nothing was changed", m.Name)
		}
	}
	fmt.Fprintln(out, GiveUpAssumes)

	ctx, cancel := context.WithTimeout(ctx, changeTimeout)
	defer cancel()
	for untold := others; len(untold) > 0; {
		var failure error
		untold = slices.DeleteFunc(untold, func(m *peers.Member) bool {
			if rpc.CodeOf(failure) == rpc.Invalid {
				return false
			}
			call, cancel := context.WithTimeout(ctx, giveUpCallTime)
			defer cancel()
			_, err := protocol.GiveUp.Call(call, m.Peer, &protocol.GiveUpRequest{Names: names})
			if err != nil {
				failure = fmt.Errorf("%s: %w", m.Name, err)
			}
			return err == nil
		})
		if rpc.CodeOf(failure) == rpc.Invalid {
			return fmt.Errorf("%w. Bring another back, or see \"A whole network\" in docs/recovery.md", failure)
		} else if failure != nil && !wait.For(ctx, pollInterval) { // it may still be reading its disk
			return failure
		}
	}
	if err := health.AwaitLeader(ctx, network, out); err != nil {
		return err
	}
	fmt.Fprintf(out, "The log goes on. Now use \"weft node replace\" or \"weft node remove\" on %s.\n", strings.Join(names, " and "))
	return nil
}

// useNewestList takes the newest list of nodes that any sequencer has. The file's may be behind, and no leader can say.
func useNewestList(network *peers.Network, version uint64) {
	newest := &protocol.Roster{Version: version}
	for _, roster := range health.AskAll(network.WithRole(cluster.Sequencer), protocol.WatchRoster, &protocol.Roster{Version: version}) {
		if roster.Version > newest.Version {
			newest = roster
		}
	}
	if newest.Version > version {
		network.SetNodes(newest.Nodes)
		useNewestList(network, newest.Version) // it may have other sequencers
	}
}
