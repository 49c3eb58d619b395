package roles

import (
	"context"
	"log/slog"
	"time"

	"weft.dev/weft/internal/platform/database"
	"weft.dev/weft/internal/platform/node"
)

// ServeProcess is Serve for a caller that ends the process afterwards. The node may then still be running.
func ServeProcess(ctx context.Context, config node.Config) error {
	return serveUntilStopped(ctx, func() error { return Serve(ctx, config) }, database.LacksRoom)
}

// roomPatience is how long a node that is asked to stop waits for room on its disk.
const roomPatience = 3 * time.Second

// serveUntilStopped does not wait for a node that can't stop because its disk is full: Pebble's writes then wait for ever,
// and can't be cancelled. To end the process is safe, as every role bears a crash.
func serveUntilStopped(ctx context.Context, serve func() error, lacksRoom func() bool) error {
	done := make(chan error, 1)
	go func() { done <- serve() }()
	select {
	case err := <-done:
		return err
	case <-ctx.Done():
	}
	for {
		select {
		case err := <-done:
			return err
		case <-time.After(roomPatience):
			if lacksRoom() {
				slog.Warn("the disk is full, so the node stops without saving what it has in memory")
				return nil
			}
		}
	}
}
