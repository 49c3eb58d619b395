package capacity

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"os/exec"
	"syscall"
	"time"

	"weft.dev/weft/internal/platform/ports"
	"weft.dev/weft/lab/workload"
)

// ShrinkForAnvil gives a load the least state, which is anvil's best case. Each of its blocks takes
// time in proportion to all the state: with 60,000 slots it holds no rate at all.
func ShrinkForAnvil(load *workload.Config) {
	load.Senders, load.Contracts, load.OldSlots = min(load.Senders, 1000), 100, 0
}

// StartAnvil starts Foundry's anvil on loopback, with the settings at which it was fastest in journal/peers.md.
func StartAnvil(ctx context.Context, binary string) (url string, stop func(), err error) {
	var reserved ports.Reservation
	addr, err := reserved.Next()
	if err != nil {
		return "", nil, err
	}
	_, port, _ := net.SplitHostPort(addr)
	// Without --prune-history it copies its whole state for every block.
	cmd := exec.Command(binary, "--quiet", "--port", port, "--hardfork", "osaka", "--block-time", "0.04", "--order", "fifo",
		"--base-fee", "0", "--gas-price", "0", "--gas-limit", "4000000000", "--prune-history")
	var output bytes.Buffer
	// It gets a process group, because npm's anvil is a script that starts the real one.
	cmd.Stderr, cmd.SysProcAttr = &output, &syscall.SysProcAttr{Setpgid: true}
	if err := cmd.Start(); err != nil {
		reserved.Release()
		return "", nil, fmt.Errorf("%w: get it with npm install @foundry-rs/anvil, and name it with --anvil", err)
	}
	ended := make(chan struct{})
	go func() { cmd.Wait(); close(ended) }()
	stop = func() {
		select {
		case <-ended:
		default:
			syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL)
			<-ended
		}
		reserved.Release()
	}
	ctx, cancel := context.WithTimeout(ctx, 30*time.Second)
	defer cancel()
	for {
		if conn, err := net.Dial("tcp", addr); err == nil {
			conn.Close()
			return "http://" + addr, stop, nil
		}
		select {
		case <-time.After(20 * time.Millisecond):
			continue
		case <-ended:
		case <-ctx.Done():
		}
		stop()
		return "", nil, fmt.Errorf("anvil did not start (%v): %s", cmd.ProcessState, &output)
	}
}
