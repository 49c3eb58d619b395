package objects

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"weft.dev/weft/internal/platform/wait"
)

const (
	callTimeout = 20 * time.Second
	listTimeout = 5 * time.Minute
	// A larger read has callTimeout for each piece, so that a narrow link is not taken for a stalled one.
	pieceBytes = 4 << 20
	// A Put may take hours, but not this long without taking any of its data.
	putStall = 2 * time.Minute
	// A call that heeds its context gets this long to end by itself, and so does one that is nearly done.
	grace = time.Second
	// Each call that hangs in the kernel holds a thread.
	mostCalls = 1024
)

var errStalled = fmt.Errorf("the store has stopped answering: %w", context.DeadlineExceeded)

// WithDeadlines returns a store in which every call ends, at the latest soon after its context does. A folder
// on a stalled disk or a lost mount heeds no context, so such a call is left behind. It may yet take effect.
func WithDeadlines(store Store) Store { return &timed{store, make(chan struct{}, mostCalls)} }

type timed struct {
	Store
	calls chan struct{}
}

// whileMoving returns a context that ends unless moved is called at least once in every stretch of patience.
func whileMoving(ctx context.Context, patience time.Duration) (_ context.Context, moved, stop func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	timer := time.AfterFunc(patience, func() { cancel(errStalled) })
	return ctx, func() { timer.Reset(patience) }, func() { timer.Stop(); cancel(nil) }
}

func within[T any](ctx context.Context, s *timed, call func() (T, error)) (none T, _ error) {
	select {
	case s.calls <- struct{}{}:
	case <-ctx.Done():
		return none, context.Cause(ctx)
	}
	var value T
	done := make(chan error, 1)
	go func() {
		defer func() { <-s.calls }()
		var err error
		value, err = call()
		done <- err
	}()
	select {
	case err := <-done:
		return value, err
	case <-ctx.Done():
	}
	select {
	case err := <-done:
		return value, err
	case <-time.After(grace):
		return none, fmt.Errorf("it does not answer: %w", context.Cause(ctx))
	}
}

func (s *timed) do(ctx context.Context, call func() error) error {
	_, err := within(ctx, s, func() (bool, error) { return true, call() })
	return err
}

func (s *timed) Create(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return s.do(ctx, func() error { return s.Store.Create(ctx) })
}

func (s *timed) Delete(ctx context.Context, name string) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return s.do(ctx, func() error { return s.Store.Delete(ctx, name) })
}

func (s *timed) Read(ctx context.Context, name string, offset int64, bytes int) ([]byte, error) {
	if bytes <= pieceBytes {
		return s.readPiece(ctx, name, offset, bytes)
	}
	data := make([]byte, 0, bytes)
	for len(data) < bytes {
		piece, err := s.readPiece(ctx, name, offset+int64(len(data)), min(pieceBytes, bytes-len(data)))
		if err != nil {
			return nil, err
		}
		data = append(data, piece...)
	}
	return data, nil
}

func (s *timed) readPiece(ctx context.Context, name string, offset int64, bytes int) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return within(ctx, s, func() ([]byte, error) { return s.Store.Read(ctx, name, offset, bytes) })
}

func (s *timed) List(ctx context.Context, directory, after string) ([]Object, error) {
	ctx, cancel := context.WithTimeout(ctx, listTimeout)
	defer cancel()
	return within(ctx, s, func() ([]Object, error) { return s.Store.List(ctx, directory, after) })
}

func (s *timed) Put(ctx context.Context, name string, data io.Reader, size int64) error {
	ctx, moved, stop := whileMoving(ctx, putStall)
	defer stop()
	if whole, ok := data.(interface {
		io.ReadSeeker
		io.ReaderAt
	}); ok { // it is in memory, and a bucket can try it again
		return s.do(ctx, func() error { return s.Store.Put(ctx, name, whole, size) })
	}
	stream := &lent{data: data, moved: moved}
	defer stream.takeBack()
	return s.do(ctx, func() error { return s.Store.Put(ctx, name, stream, size) })
}

// A lent reader fails once its owner has it back, so that a call which was left behind can't touch it.
type lent struct {
	mu    wait.Mutex
	data  io.Reader
	moved func()
}

func (l *lent) Read(into []byte) (int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.data == nil {
		return 0, errors.New("the upload was given up")
	}
	defer l.moved()
	return l.data.Read(into)
}

func (l *lent) takeBack() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.data = nil
}
