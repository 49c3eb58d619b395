package identity

import (
	"context"
	"errors"

	"golang.org/x/time/rate"

	"weft.dev/weft/internal/model/protocol"
)

var (
	// ErrUnknownKey is the answer to a key that no team has.
	ErrUnknownKey = errors.New("unknown API key: it is mistyped, or has been revoked")
	// ErrKeysUnconfirmed is the answer of a gateway that can't tell: it has just started, or its lease on the keys has run out.
	ErrKeysUnconfirmed = errors.New("this gateway has not read the API keys from the log lately: try again")
	// ErrRevoked ends the grant of a key that has been revoked.
	ErrRevoked = errors.New("the API key has been revoked")
)

// A Grant is what an API key entitles its bearer to.
type Grant struct {
	Team string
	Key  protocol.APIKeyID
	// The team's keys share these. Events is for what subscriptions deliver.
	Calls, Events *rate.Limiter
	// Valid ends with the grant. Its cause is ErrRevoked or ErrKeysUnconfirmed.
	Valid context.Context
	// Lapsed reports whether the gateway's lease on the keys has run out. After a pause it says so before Valid does.
	Lapsed func() bool
}

// Holds reports whether the bearer may be served now.
func (g *Grant) Holds() bool { return g.Valid.Err() == nil && !g.Lapsed() }

type grantKey struct{}

// WithGrant returns a context that knows which key its client showed.
func WithGrant(ctx context.Context, g *Grant) context.Context {
	return context.WithValue(ctx, grantKey{}, g)
}

// KeyOf returns the key that the context's client showed, or 0.
func KeyOf(ctx context.Context) protocol.APIKeyID {
	if g, ok := ctx.Value(grantKey{}).(*Grant); ok {
		return g.Key
	}
	return 0
}
