// Package objectstest gives tests an S3 server.
package objectstest

import (
	"crypto/rand"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync"
	"testing"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"

	"weft.dev/weft/internal/platform/clocktest"
)

// Variable names a real server, such as http://127.0.0.1:7480, whose keys are in the AWS variables.
// Tests then meet what the imitation lacks, which was not measured. It is off because it needs such a server.
// Set it after a change to the bucket's client. The journal has no entry on it.
const Variable = "WEFT_TEST_S3"

var inventKeys = sync.OnceFunc(func() {
	_ = os.Setenv("AWS_ACCESS_KEY_ID", "test") // the name is valid
	_ = os.Setenv("AWS_SECRET_ACCESS_KEY", "test")
})

func imitation() http.Handler {
	inventKeys()
	return gofakes3.New(s3mem.New()).Server()
}

// Bucket returns the address of one that does not exist yet: on the real server if there is one, else on an imitation in memory.
// The fake clock can't reach a real server.
func Bucket(t testing.TB) string {
	endpoint := os.Getenv(Variable)
	if clocktest.Fake() {
		endpoint = clocktest.NewServer(t, imitation()).URL
	} else if endpoint == "" { // for nodes in processes of their own
		server := httptest.NewServer(imitation())
		t.Cleanup(server.Close)
		endpoint = server.URL
	}
	return newAddress(endpoint)
}

// BucketBehind is Bucket on the fake clock, with a function that sees each request first, and may delay it.
func BucketBehind(t testing.TB, front func(*http.Request)) string {
	bucket := imitation()
	return newAddress(clocktest.NewServer(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		front(r)
		bucket.ServeHTTP(w, r)
	})).URL)
}

func newAddress(endpoint string) string {
	return "s3://weft-test-" + strings.ToLower(rand.Text()) + "/some/prefix?endpoint=" + endpoint
}
