package rpc

import (
	"bytes"
	"context"
	"errors"
	"testing"

	"weft.dev/weft/internal/model/limits"
)

func TestOutboxIsBounded(t *testing.T) {
	out, body := new(outbox), text(make([]byte, limits.QueueBytes/4))
	for range 4 {
		if err := out.put(1, 1, body); err != nil {
			t.Fatal(err)
		}
	}
	if err := out.put(1, 1, body); !errors.Is(err, errBacklog) {
		t.Fatalf("a full outbox said %v", err)
	}
}

func TestACallThatEndsWithItsConnectionGetsNoAnswer(t *testing.T) {
	ctx, hangUp := context.WithCancel(t.Context())
	c := &caller{ctx: ctx, out: new(outbox)}
	hangUp()
	if c.reply(1, nil, ctx.Err()); c.out.frames != nil {
		t.Errorf("it was told %q", *c.out.frames)
	}
}

// FuzzFrames checks that the frames read are exactly those that would be written as the input.
func FuzzFrames(f *testing.F) {
	seed := new(outbox)
	_ = seed.put(7, 3, text("first"))
	_ = seed.put(8, 0, text(""))
	f.Add(*seed.frames)
	f.Add(bytes.Repeat([]byte{0xff}, headerBytes))
	f.Fuzz(func(t *testing.T, data []byte) {
		out := &outbox{frames: new([]byte)}
		err := readFrames(bytes.NewReader(data), func(id uint64, tag byte, body []byte) { _ = out.put(id, tag, text(body)) })
		if err == nil || !bytes.HasPrefix(data, *out.frames) {
			t.Fatalf("read %x from %x, then %v", *out.frames, data, err)
		}
	})
}
