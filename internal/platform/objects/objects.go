// Package objects is object storage: a folder, or a bucket of any S3-compatible server.
//
// An object appears whole and durable, or not at all, and never changes. Its name is
// "directory/file".
//
// Only fs.ErrNotExist and the errors of IsUnreadable say anything about an object, and a store gives those only while it answers.
// Every other error means that the store is away or refuses, and the object may well be whole.
package objects

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/platform/sector"
	"weft.dev/weft/internal/platform/sockets"
)

// Labels is the directory in which a store that is in use has at least one object.
const Labels = "network"

// UploadsLabelFormat names the label of a backup's series of uploads. History's labels lie in the same directory.
const UploadsLabelFormat = Labels + "/backup-%016x"

// ErrShort means that an object ends before the bytes that were asked for.
var ErrShort = errors.New("the object is too short")

// IsUnreadable reports whether a read failed because the object is there, but not whole.
func IsUnreadable(err error) bool {
	return errors.Is(err, ErrShort) || sector.IsBad(err)
}

// A Store is safe for concurrent use.
type Store interface {
	// Create makes the folder or the bucket, unless it exists. Nothing else does, so that
	// a store that has gone away is never mistaken for an empty one.
	Create(ctx context.Context) error
	// Put writes an object. size is -1 if it is not known.
	Put(ctx context.Context, name string, data io.Reader, size int64) error
	// Read returns bytes that the object must have.
	Read(ctx context.Context, name string, offset int64, bytes int) ([]byte, error)
	// List returns the objects of a directory whose names come after the given one, in order.
	List(ctx context.Context, directory, after string) ([]Object, error)
	// Delete removes an object, if it exists.
	Delete(ctx context.Context, name string) error
	// String says where the store is, without any secret.
	String() string
}

// An Object is what List tells of one.
type Object struct {
	Name  string
	Bytes int64
}

// Open returns the store at an s3:// address, or else in the folder with that path. It does no I/O.
func Open(address string) (Store, error) { return OpenOver(sockets.TCP, address) }

// OpenOver is Open for a bucket on a given network.
func OpenOver(network sockets.Network, address string) (Store, error) {
	if strings.HasPrefix(address, "s3://") {
		return openBucket(network, address)
	}
	if strings.Contains(address, "://") {
		return nil, fmt.Errorf("%s is neither a folder nor an s3:// address", address)
	}
	return Folder(vfs.Default, address), nil
}
