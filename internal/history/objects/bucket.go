package objects

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"io/fs"
	"net/url"
	"path"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

const (
	// partBytes is the memory that an upload of unknown size takes. S3 allows 10,000 parts.
	partBytes = 64 << 20
	// Callers try again by themselves, and have to learn soon that the store is away.
	tries = 2
	// A lookup reads many small ranges at once, each over a connection of its own.
	idleConnections = 128
	// pageTimeout is how long a listing waits for its next thousand objects.
	pageTimeout = 15 * time.Second
)

type bucket struct {
	client       *minio.Core
	name, prefix string
	region       string
}

// openBucket takes s3://BUCKET[/PREFIX][?endpoint=URL][&region=REGION]. The keys come from
// the usual places: AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, the credentials file, or the machine's role.
func openBucket(address string) (Store, error) {
	u, err := url.Parse(address)
	if err != nil {
		return nil, err
	}
	query := u.Query()
	for option := range query {
		if option != "endpoint" && option != "region" {
			return nil, fmt.Errorf("%s: the options are endpoint and region, not %s", u.Redacted(), option)
		}
	}
	endpoint, err := url.Parse(cmp.Or(query.Get("endpoint"), "https://s3.amazonaws.com"))
	if err != nil || u.Host == "" || u.User != nil || endpoint.Scheme != "http" && endpoint.Scheme != "https" {
		return nil, fmt.Errorf("%s is not s3://BUCKET[/PREFIX][?endpoint=http(s)://HOST[:PORT]][&region=REGION]", u.Redacted())
	}
	secure := endpoint.Scheme == "https"
	transport, err := minio.DefaultTransport(secure)
	if err != nil {
		return nil, err
	}
	transport.MaxIdleConnsPerHost = idleConnections
	keys := []credentials.Provider{&credentials.EnvAWS{}, &credentials.FileAWSCredentials{}}
	if !query.Has("endpoint") { // only Amazon's machines have roles
		keys = append(keys, &credentials.IAM{})
	}
	b := &bucket{name: u.Host, prefix: strings.Trim(u.Path, "/"), region: query.Get("region")}
	b.client, err = minio.NewCore(endpoint.Host, &minio.Options{
		Creds: credentials.NewChainCredentials(keys), Secure: secure, Region: b.region, Transport: transport, MaxRetries: tries,
	})
	return b, err
}

func (b *bucket) String() string { return "s3://" + path.Join(b.name, b.prefix) }

func (b *bucket) key(name string) string { return path.Join(b.prefix, name) }

func (b *bucket) Create(ctx context.Context) error {
	if exists, err := b.client.BucketExists(ctx, b.name); exists || err != nil {
		return err
	}
	return b.client.MakeBucket(ctx, b.name, minio.MakeBucketOptions{Region: b.region})
}

func (b *bucket) Put(ctx context.Context, name string, data io.Reader, size int64) error {
	// With the MD5 the server refuses what was damaged on the way, so the body needs no signature too.
	options := minio.PutObjectOptions{PartSize: partBytes, SendContentMd5: true, DisableContentSha256: true}
	_, err := b.client.Client.PutObject(ctx, b.name, b.key(name), data, size, options)
	return err
}

func (b *bucket) Read(ctx context.Context, name string, offset int64, bytes int) ([]byte, error) {
	var options minio.GetObjectOptions
	if err := options.SetRange(offset, offset+int64(bytes)-1); err != nil {
		return nil, err
	}
	body, _, _, err := b.client.GetObject(ctx, b.name, b.key(name), options)
	if minio.ToErrorResponse(err).Code == minio.NoSuchKey {
		return nil, fmt.Errorf("%s: %w", name, fs.ErrNotExist)
	} else if err != nil {
		return nil, err
	}
	defer body.Close()
	data := make([]byte, bytes)
	_, err = io.ReadFull(body, data)
	return data, err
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
			return nil, cmp.Or(context.Cause(ctx), object.Err)
		}
		listed = append(listed, Object{directory + "/" + strings.TrimPrefix(object.Key, options.Prefix), object.Size})
	}
	return listed, context.Cause(ctx) // the listing just ends when the context does
}

func (b *bucket) Delete(ctx context.Context, name string) error {
	return b.client.RemoveObject(ctx, b.name, b.key(name), minio.RemoveObjectOptions{})
}
