package objects

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"
)

// A stubCloud answers in place of both a role's issuer and a store, so that no request leaves the process.
type stubCloud struct{ roleWasAsked, storeGotRole bool }

func (c *stubCloud) RoundTrip(r *http.Request) (*http.Response, error) {
	w := httptest.NewRecorder()
	switch {
	case r.URL.Path == "/role":
		c.roleWasAsked = true
		fmt.Fprint(w, `{"AccessKeyId": "of-the-role", "SecretAccessKey": "invented", "Token": "its-token", "Expiration": "2999-01-01T00:00:00Z"}`)
	case strings.Contains(r.Header.Get("Authorization"), "of-the-role") && r.Header.Get("X-Amz-Security-Token") == "its-token":
		c.storeGotRole = true
		w.Header().Set("ETag", "1")
	default:
		w.WriteHeader(http.StatusForbidden)
	}
	return w.Result(), nil
}

func TestTheMachinesRoleGoesOnlyToAmazonOrANamedEndpoint(t *testing.T) {
	for _, name := range []string{"ACCESS_KEY_ID", "ACCESS_KEY", "SECRET_ACCESS_KEY", "SECRET_KEY", "WEB_IDENTITY_TOKEN_FILE", "CONTAINER_CREDENTIALS_RELATIVE_URI", "CONTAINER_AUTHORIZATION_TOKEN_FILE", "SHARED_CREDENTIALS_FILE"} {
		t.Setenv("AWS_"+name, "")
	}
	t.Setenv("HOME", t.TempDir())
	t.Setenv("AWS_CONTAINER_CREDENTIALS_FULL_URI", "http://127.0.0.1/role")
	t.Setenv("WEFT_ROLE_HOST", "proxy.example")
	for address, want := range map[string]bool{
		"https://s3.amazonaws.com":                               true,
		"https://s3.eu-west-1.amazonaws.com:443":                 true,
		"https://bucket.vpce-1.s3.eu-west-1.vpce.amazonaws.com":  true,
		"https://s3.cn-north-1.amazonaws.com.cn":                 true,
		"https://s3-fips.dualstack.us-gov-west-1.amazonaws.com":  true,
		"https://s3-eu-west-1.amazonaws.com":                     true,
		"https://ec2-192-0-2-1.compute-1.amazonaws.com":          false,
		"https://s3-1234.eu-west-1.elb.amazonaws.com":            false,
		"https://s3-eu-west-1.elb.eu-west-1.amazonaws.com":       false,
		"https://s3.execute-api.eu-west-1.amazonaws.com":         false,
		"https://vpce-1.vpce-svc-2.eu-west-1.vpce.amazonaws.com": false,
		"http://proxy.example:9000":                              true,
		"http://store.example:9000":                              false,
		"https://s3.amazonaws.com.store.example":                 false,
	} {
		t.Run(address, func(t *testing.T) {
			endpoint, err := url.Parse(address)
			noError(t, err)
			b, cloud := &bucket{name: "weft", region: "eu-west-1"}, new(stubCloud)
			noError(t, b.connect(endpoint, cloud))
			err = b.Put(t.Context(), "a/1", strings.NewReader("x"), 1)
			if cloud.roleWasAsked != want || cloud.storeGotRole != want || (err == nil) != want {
				t.Fatalf("%+v, want %v for both: %v", *cloud, want, err)
			}
			if !want && !strings.Contains(err.Error(), "no credentials") {
				t.Errorf("the error does not give the cause: %v", err)
			}
		})
	}
}
