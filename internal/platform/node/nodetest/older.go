package nodetest

import (
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/platform/certs"
	"weft.dev/weft/internal/platform/node"
)

// AnswerAsRelease3 listens in a stopped node's place, and sends each caller that release's hello: wire 2 to 3, and rules 1 to 3.
func (c *Cluster) AnswerAsRelease3(name string) (stop func()) {
	self, _ := c.File.Node(name)
	identity, err := certs.Load(certs.Beside(c.Path), name, self.Role)
	c.must(err)
	plain, err := node.Listen(c.Sockets, self.Addr)
	c.must(err)
	listener := tls.NewListener(plain, identity)
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go func() {
				defer conn.Close()
				_, _ = conn.Write([]byte{0, 0, 0, 4, 12: 254, 2, 3, 1, 3})
				_, _ = io.Copy(io.Discard, conn)
			}()
		}
	}()
	return func() { listener.Close() }
}

// LabelAsRelease3 gives a stopped node's label that release's format.
func (c *Cluster) LabelAsRelease3(name string) {
	file, err := c.FS(name).OpenReadWrite(Dir+"/label", vfs.WriteCategoryUnspecified)
	c.must(err)
	data, err := io.ReadAll(file)
	c.must(err)
	line, _, _ := bytes.Cut(data, []byte("\n"))
	line = bytes.Replace(line, fmt.Appendf(nil, `"Format":%d`, compat.Written), []byte(`"Format":2`), 1)
	_, err = file.WriteAt(fmt.Appendf(nil, "%s\n%08x\n", line, crc32.ChecksumIEEE(line)), 0)
	c.must(errors.Join(err, file.Close()))
}
