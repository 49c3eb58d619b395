package objects

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"
	"github.com/minio/minio-go/v7"

	"weft.dev/weft/internal/platform/clocktest"
)

// A front stands before an imitation of S3, and reports whether it has answered a request itself.
type front func(http.ResponseWriter, *http.Request) bool

// A frontedBucket has the prefix "ours", and the object "a/1" in it.
type frontedBucket struct {
	*bucket
	front atomic.Pointer[front]
	clock gofakes3.TimeSourceAdvancer
}

func noError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func inventKeys(t *testing.T) {
	t.Setenv("AWS_ACCESS_KEY_ID", "invented")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "invented")
}

func newFrontedBucket(t *testing.T) *frontedBucket {
	inventKeys(t)
	b := &frontedBucket{clock: gofakes3.FixedTimeSource(time.Now().Add(-longestUpload - time.Hour))}
	imitation := gofakes3.New(s3mem.New(), gofakes3.WithTimeSource(b.clock), gofakes3.WithTimeSkewLimit(0)).Server()
	server := clocktest.NewServer(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if f := b.front.Load(); f == nil || !(*f)(w, r) {
			imitation.ServeHTTP(w, r)
		}
	}))
	store, err := OpenOver(clocktest.Sockets(), "s3://shared/ours?endpoint="+server.URL)
	noError(t, err)
	b.bucket = store.(*bucket)
	noError(t, errors.Join(b.Create(t.Context()), b.Put(t.Context(), "a/1", strings.NewReader("whole"), 5)))
	return b
}

func (b *frontedBucket) put(f front) { b.front.Store(&f) }

func refuse(w http.ResponseWriter, status int, code string) bool {
	w.WriteHeader(status)
	fmt.Fprintf(w, "<Error><Code>%s</Code></Error>", code)
	return true
}

func isListing(r *http.Request) bool { return r.URL.Query().Has("prefix") }

func TestABucketThatIsAwaySaysNothingAboutItsObjects(t *testing.T) {
	if clocktest.Run(t, TestABucketThatIsAwaySaysNothingAboutItsObjects) {
		return
	}
	plain404 := func(w http.ResponseWriter, r *http.Request) bool { http.NotFound(w, r); return true }
	for name, away := range map[string]front{
		"a proxy's 404":          plain404,
		"a proxy's 404 of reads": func(w http.ResponseWriter, r *http.Request) bool { return !isListing(r) && plain404(w, r) },
		"revoked keys":           func(w http.ResponseWriter, _ *http.Request) bool { return refuse(w, 403, "AccessDenied") },
		"throttled reads":        func(w http.ResponseWriter, r *http.Request) bool { return !isListing(r) && refuse(w, 503, "SlowDown") },
		"a maintenance page": func(w http.ResponseWriter, r *http.Request) bool {
			w.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
			fmt.Fprint(w, "<html><body>Back soon</body></html>")
			return true
		},
		"a maintenance notice": func(w http.ResponseWriter, r *http.Request) bool {
			w.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
			fmt.Fprint(w, "Back soon")
			return true
		},
		"an error with the status 200": func(w http.ResponseWriter, _ *http.Request) bool { return refuse(w, 200, "SlowDown") },
		"a cache that ignores ranges":  func(_ http.ResponseWriter, r *http.Request) bool { r.Header.Del("Range"); return false },
		"a reply that is cut off": func(w http.ResponseWriter, r *http.Request) bool {
			if !isListing(r) {
				w.Header().Set("Content-Length", "4")
				w.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
				fmt.Fprint(w, "ho")
			}
			return !isListing(r)
		},
	} {
		t.Run(name, func(t *testing.T) {
			b := newFrontedBucket(t)
			b.put(away)
			if data, err := b.Read(t.Context(), "a/1", 1, 4); err == nil || errors.Is(err, fs.ErrNotExist) || IsUnreadable(err) {
				t.Errorf("a read gives %q, %v", data, err)
			}
			if listed, err := b.List(t.Context(), "a", ""); err == nil && len(listed) != 1 {
				t.Errorf("a listing gives %v", listed)
			}
			if b.Put(t.Context(), "a/2", strings.NewReader("x"), 1) == nil {
				b.front.Store(nil)
				_, err := b.Read(t.Context(), "a/2", 0, 1)
				noError(t, err)
			}
		})
	}
}

func TestKeysThatAreLimitedToThePrefixWork(t *testing.T) {
	if clocktest.Run(t, TestKeysThatAreLimitedToThePrefixWork) {
		return
	}
	b := newFrontedBucket(t)
	b.put(func(w http.ResponseWriter, r *http.Request) bool {
		within := strings.HasPrefix(r.URL.Path, "/shared/ours/") || strings.HasPrefix(r.URL.Query().Get("prefix"), "ours/")
		isMissing := r.URL.Path == "/shared/ours/a/0"
		return (!within || isMissing) && refuse(w, 403, "AccessDenied")
	})
	noError(t, errors.Join(b.Create(t.Context()), b.Put(t.Context(), "a/2", io.MultiReader(strings.NewReader("x")), -1)))
	if listed, err := b.List(t.Context(), "a", ""); len(listed) != 2 {
		t.Errorf("a listing gives %v, %v", listed, err)
	}
	if _, err := b.Read(t.Context(), "a/0", 0, 1); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("a missing object gives %v", err)
	}
}

func TestAnAbandonedUploadIsDroppedAndOthersStay(t *testing.T) {
	if clocktest.Run(t, TestAnAbandonedUploadIsDroppedAndOthersStay) {
		return
	}
	b := newFrontedBucket(t)
	begin := func(key string) {
		_, err := b.client.NewMultipartUpload(t.Context(), b.name, key, minio.PutObjectOptions{})
		noError(t, err)
	}
	begin("ours/a/abandoned")
	begin("theirs/a/old")
	b.clock.Advance(longestUpload)
	begin("ours/a/under-way")
	noError(t, b.Put(t.Context(), "a/2", io.MultiReader(strings.NewReader("x")), -1))
	var left []string
	for upload := range b.client.ListIncompleteUploads(t.Context(), b.name, "", true) {
		left = append(left, upload.Key)
	}
	if got := strings.Join(left, " "); got != "ours/a/under-way theirs/a/old" {
		t.Errorf("the uploads left are: %s", got)
	}
}

// A recorder answers every request in memory, and keeps the last body.
type recorder struct{ body []byte }

func (r *recorder) RoundTrip(request *http.Request) (_ *http.Response, err error) {
	r.body, err = io.ReadAll(request.Body)
	return &http.Response{StatusCode: http.StatusOK, Header: http.Header{"Etag": {"1"}}, Body: http.NoBody}, err
}

func TestAnObjectOfUnknownSizeGoesToGooglesEndpoint(t *testing.T) {
	inventKeys(t)
	b, server := &bucket{name: "weft", region: "auto"}, new(recorder)
	noError(t, b.connect(&url.URL{Scheme: "https", Host: "storage.googleapis.com"}, server))
	noError(t, b.Put(t.Context(), "a/1", io.MultiReader(strings.NewReader("whole")), -1))
	if !bytes.Equal(server.body, []byte("whole")) {
		t.Errorf("it sent %q", server.body)
	}
}

// Mounted buckets and some tools make an empty object for each folder.
func TestAFoldersPlaceholderIsNoObject(t *testing.T) {
	if clocktest.Run(t, TestAFoldersPlaceholderIsNoObject) {
		return
	}
	b := newFrontedBucket(t)
	b.put(func(w http.ResponseWriter, r *http.Request) bool {
		fmt.Fprint(w, "<ListBucketResult><Contents><Key>ours/a/</Key></Contents><Contents><Key>ours/a/1</Key><Size>5</Size></Contents></ListBucketResult>")
		return true
	})
	if listed, err := b.List(t.Context(), "a", ""); err != nil || len(listed) != 1 || listed[0] != (Object{"a/1", 5}) {
		t.Errorf("got %v, %v", listed, err)
	}
}

// Bug 638.
func TestADeletionThatAnswers404SucceedsOnlyIfTheObjectIsGone(t *testing.T) {
	if clocktest.Run(t, TestADeletionThatAnswers404SucceedsOnlyIfTheObjectIsGone) {
		return
	}
	b := newFrontedBucket(t)
	b.put(func(w http.ResponseWriter, r *http.Request) bool {
		return r.Method == http.MethodDelete && refuse(w, 404, "NoSuchKey")
	})
	noError(t, b.Delete(t.Context(), "a/2"))
	if b.Delete(t.Context(), "a/1") == nil {
		t.Error("an object that is still listed counts as deleted")
	}
	b.put(func(w http.ResponseWriter, r *http.Request) bool { http.NotFound(w, r); return true })
	if b.Delete(t.Context(), "a/1") == nil {
		t.Error("a proxy's 404 counts as a deletion")
	}
}
