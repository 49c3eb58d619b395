package identity

import (
	"context"
	"errors"

	"golang.org/x/time/rate"
)

var (
	// ErrUnknownKey is the answer to a key that no team has.
	ErrUnknownKey = errors.New("unknown API key: it is mistyped, or has been revoked")
	// ErrKeysNotLoaded is the answer of a gateway that can't tell yet.
	ErrKeysNotLoaded = errors.New("this gateway has not yet read the API keys from the log: try again")
)

// A Grant is what an API key entitles its bearer to.
type Grant struct {
	Team  string
	Calls *rate.Limiter   // shared by the team's keys
	Valid context.Context // ends when the key is revoked
}
