package objects

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/http"
	"net/url"
	"path"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/s3utils"

	"weft.dev/weft/internal/platform/sockets"
)

const (
	// partBytes is the memory that an upload of unknown size takes. S3 allows 10,000 parts.
	partBytes = 64 << 20
	// Callers try again by themselves, and have to learn soon that the store is away.
	tries = 2
	// A lookup reads many small ranges at once, each over a connection of its own.
	idleConnections = 128
	dialTimeout     = 30 * time.Second
	// pageTimeout is how long a listing waits for its next thousand objects.
	pageTimeout = 15 * time.Second
	// longestUpload is far beyond the hours that the largest merge takes.
	longestUpload = 48 * time.Hour
)

type bucket struct {
	client       *minio.Core
	name, prefix string
	region       string
}

// openBucket takes s3://BUCKET[/PREFIX][?endpoint=URL][&region=REGION]. The keys come from
// the usual places: AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, the credentials file, or the machine's role.
func openBucket(network sockets.Network, address string) (Store, error) {
	u, err := url.Parse(address)
	if err != nil {
		return nil, err
	}
	query, err := url.ParseQuery(u.RawQuery)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", u.Redacted(), err)
	}
	for option, values := range query {
		if len(values) > 1 {
			return nil, fmt.Errorf("%s gives its %s twice", u.Redacted(), option)
		}
		if option != "endpoint" && option != "region" {
			return nil, fmt.Errorf("%s: the options are endpoint and region, not %s", u.Redacted(), option)
		}
	}
	endpoint, err := url.Parse(cmp.Or(query.Get("endpoint"), "https://s3.amazonaws.com"))
	hasOptionInPath := strings.Contains(u.Path, "endpoint=") || strings.Contains(u.Path, "region=")
	isEndpoint := err == nil && (endpoint.Scheme == "http" || endpoint.Scheme == "https") && endpoint.Host != "" && strings.Trim(endpoint.Path, "/") == ""
	if !isEndpoint || hasOptionInPath || s3utils.CheckValidBucketName(u.Host) != nil || u.User != nil || strings.Contains(u.Host, ":") {
		return nil, fmt.Errorf("%s is not s3://BUCKET[/PREFIX][?endpoint=http(s)://HOST[:PORT]][&region=REGION]", u.Redacted())
	}
	transport, err := minio.DefaultTransport(endpoint.Scheme == "https")
	if err != nil {
		return nil, err
	}
	transport.DialContext = func(ctx context.Context, _, addr string) (net.Conn, error) {
		ctx, cancel := context.WithTimeout(ctx, dialTimeout)
		defer cancel()
		return network.Dial(ctx, addr)
	}
	transport.MaxIdleConnsPerHost = idleConnections
	b := &bucket{name: u.Host, prefix: strings.Trim(u.Path, "/"), region: query.Get("region")}
	return b, b.connect(endpoint, transport)
}

func (b *bucket) connect(endpoint *url.URL, transport http.RoundTripper) (err error) {
	b.client, err = minio.NewCore(endpoint.Host, &minio.Options{
		Creds: credentialsFor(endpoint), Secure: endpoint.Scheme == "https", Region: b.region, Transport: storeOnly{transport}, MaxRetries: tries,
	})
	return err
}

func (b *bucket) String() string { return "s3://" + path.Join(b.name, b.prefix) }

func (b *bucket) key(name string) string { return path.Join(b.prefix, name) }

// IsNoBucket reports whether a call failed because the server says that the bucket does not exist.
func IsNoBucket(err error) bool { return minio.ToErrorResponse(err).Code == minio.NoSuchBucket }

// Create looks under the prefix, since the keys may allow nothing else.
func (b *bucket) Create(ctx context.Context) error {
	if _, err := b.List(ctx, Labels, ""); !IsNoBucket(err) {
		return err
	}
	return b.client.MakeBucket(ctx, b.name, minio.MakeBucketOptions{Region: b.region})
}

func (b *bucket) Put(ctx context.Context, name string, data io.Reader, size int64) error {
	isLarge := size < 0 || size > partBytes
	// With the MD5 the server refuses what was damaged on the way, so the body needs no signature too.
	options := minio.PutObjectOptions{PartSize: partBytes, SendContentMd5: true, DisableContentSha256: true}
	if isLarge && s3utils.IsGoogleEndpoint(*b.client.EndpointURL()) {
		// There the client sends one piece, and would need all of it in memory for the MD5. The object's own checksums remain.
		options.SendContentMd5 = false
	} else if isLarge {
		b.abortAbandoned(ctx, path.Dir(name))
	}
	stored, err := b.client.Client.PutObject(ctx, b.name, b.key(name), data, size, options)
	if err == nil && stored.ETag == "" {
		return fmt.Errorf("%w: a write of %s got no ETag", errNotTheStore, name)
	}
	return b.explainDenial(err)
}

// abortAbandoned drops the uploads in parts that a crash has left in a directory. No listing of objects shows them, and they are paid for.
// It may fail, as with keys that don't allow it: the next large upload tries again.
func (b *bucket) abortAbandoned(ctx context.Context, directory string) {
	ctx, cancel := context.WithTimeout(ctx, pageTimeout)
	defer cancel()
	for upload := range b.client.ListIncompleteUploads(ctx, b.name, b.key(directory)+"/", true) {
		if upload.Err == nil && time.Since(upload.Initiated) > longestUpload {
			_ = b.client.AbortMultipartUpload(ctx, b.name, upload.Key, upload.UploadID)
		}
	}
}

func (b *bucket) Read(ctx context.Context, name string, offset int64, bytes int) ([]byte, error) {
	var options minio.GetObjectOptions
	if err := options.SetRange(offset, offset+int64(bytes)-1); err != nil {
		return nil, err
	}
	body, _, _, err := b.client.GetObject(ctx, b.name, b.key(name), options)
	switch minio.ToErrorResponse(err).StatusCode {
	case http.StatusNotFound, http.StatusForbidden, http.StatusRequestedRangeNotSatisfiable:
		return nil, b.explain(ctx, name, offset+int64(bytes), err)
	}
	if err != nil {
		return nil, err
	}
	defer body.Close()
	data := make([]byte, bytes)
	if _, err = io.ReadFull(body, data); err != nil {
		return nil, b.explain(ctx, name, offset+int64(bytes), err)
	}
	return data, nil
}

// explain lets a listing say why an object could not be read up to an offset. The failure itself can't: a proxy may answer 404 for
// a store that is away, and keys that are limited to a prefix may get 403 for an object that is missing.
func (b *bucket) explain(ctx context.Context, name string, end int64, failure error) error {
	for object := range b.client.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: b.key(name), Recursive: true}) {
		switch {
		case object.Err == nil && object.Key != b.key(name):
		case object.Err == nil && object.Size < end:
			return fmt.Errorf("%s: %w", name, ErrShort)
		case object.Err == nil:
			return fmt.Errorf("the store lists %s, but does not give it: %w", name, failure)
		default:
			return fmt.Errorf("the store neither gives nor lists %s: %w", name, object.Err)
		}
	}
	return cmp.Or(ctx.Err(), fmt.Errorf("%s: %w", name, fs.ErrNotExist)) // the listing just ends when the context does
}

func (b *bucket) List(ctx context.Context, directory, after string) (listed []Object, err error) {
	options := minio.ListObjectsOptions{Prefix: b.key(directory) + "/", Recursive: true}
	if after != "" {
		options.StartAfter = b.key(after)
	}
	ctx, moved, stop := whileMoving(ctx, pageTimeout)
	defer stop()
	for object := range b.client.ListObjectsIter(ctx, b.name, options) {
		if moved(); object.Err != nil {
			return nil, cmp.Or(context.Cause(ctx), b.explainDenial(object.Err))
		}
		if strings.HasSuffix(object.Key, "/") { // some tools make an empty object for each folder
			continue
		}
		listed = append(listed, Object{directory + "/" + strings.TrimPrefix(object.Key, options.Prefix), object.Size})
	}
	return listed, context.Cause(ctx) // the listing just ends when the context does
}

// Delete allows for a store that answers 404 if the object is gone already, as Google's does.
// A proxy may answer that too, and the client gives both the same code. So a listing decides.
func (b *bucket) Delete(ctx context.Context, name string) error {
	err := b.client.RemoveObject(ctx, b.name, b.key(name), minio.RemoveObjectOptions{})
	if minio.ToErrorResponse(err).Code == minio.NoSuchKey && errors.Is(b.explain(ctx, name, 0, err), fs.ErrNotExist) {
		return nil
	}
	return err
}
