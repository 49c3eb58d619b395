package share

import (
	"context"
	"time"
)

type unreadKey struct{}

// WithUnread returns the context for a call that may have lain in its socket for so long while the gateway was paused.
func WithUnread(ctx context.Context, d time.Duration) context.Context {
	if d == 0 {
		return ctx
	}
	return context.WithValue(ctx, unreadKey{}, d)
}

// Unread returns what WithUnread was given, or 0.
func Unread(ctx context.Context) time.Duration {
	d, _ := ctx.Value(unreadKey{}).(time.Duration)
	return d
}
