package submit

import (
	"context"
	"errors"

	"weft.dev/weft/internal/evm"
)

// Go starts a transaction that has been checked.
func (p *Pipeline) Go(ctx context.Context, tx *evm.Tx, done func(Result, error)) {
	p.newSend(ctx, tx, func(_ *evm.Tx, result Result, err error) { done(result, err) }).start()
}

// sendAt has a gateway take a transaction as its sender's home would.
func sendAt(ctx context.Context, p *Pipeline, tx *evm.Tx) (Result, error) {
	result, err := answerTo(func(done answer) { p.newSend(ctx, tx, done).stay(false) })
	if toldToTryAgain(err, "group 0") { // on a busy machine it may seem down for a moment
		return sendAt(ctx, p, tx)
	}
	return result, err
}

// receive gives a gateway bytes that a lobby must take.
func receive(ctx context.Context, p *Pipeline, raw []byte) (Result, error) {
	return answerTo(func(done answer) {
		if !p.keepInLobby(ctx, raw, done) {
			done(nil, Result{}, errors.New("it passed the lobbies"))
		}
	})
}
