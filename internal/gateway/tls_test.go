package gateway

import (
	"bytes"
	"crypto/tls"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/platform/certs"
)

func TestARenewedCertificateIsServedOnceItIsWhole(t *testing.T) {
	dir := t.TempDir()
	if err := certs.Make(dir, cluster.Shape{Gateways: 2}.Nodes()); err != nil {
		t.Fatal(err)
	}
	in := func(name string) string { return filepath.Join(dir, name) }
	c := &certificate{files: cluster.TLS{CertFile: in("gateway-0.crt"), KeyFile: in("gateway-0.key")}, log: slog.New(slog.DiscardHandler)}
	if err := c.read(); err != nil {
		t.Fatal(err)
	}
	old := c.current.Certificate[0]
	for _, step := range []struct {
		suffix  string
		keepOld bool
	}{{".crt", true}, {".key", false}} {
		if err := os.Rename(in("gateway-1"+step.suffix), in("gateway-0"+step.suffix)); err != nil {
			t.Fatal(err)
		}
		c.readAt = time.Time{}
		if served, err := c.get(&tls.ClientHelloInfo{}); err != nil || bytes.Equal(served.Certificate[0], old) != step.keepOld {
			t.Errorf("after the new %s: %v", step.suffix, err)
		}
	}
}
