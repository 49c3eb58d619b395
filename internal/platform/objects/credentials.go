package objects

import (
	"fmt"
	"net/http"
	"net/url"
	"os"
	"regexp"
	"strings"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

// roleHostVariable names one host outside Amazon that may see the machine's role, such as a proxy.
const roleHostVariable = "WEFT_ROLE_HOST"

// amazonS3 matches the hosts of that service alone. Amazon's customers name machines, load balancers and more in the same domain,
// but there another service's name stands beside the region.
var amazonS3 = func() *regexp.Regexp {
	const region = `[a-z]{2,4}(-[a-z]+)+-\d+`
	const service = `s3(-fips|-accelerate|-external-1|-accesspoint(-fips)?|(-fips)?-` + region + `|express-[a-z0-9-]+)?`
	return regexp.MustCompile(`(^|\.)` + service + `(\.dualstack)?(\.` + region + `(\.vpce)?)?\.amazonaws\.com(\.cn)?$`)
}()

// mayUseRole reports whether an endpoint is trusted with the key ID and token of the machine's role, which every request carries.
func mayUseRole(endpoint *url.URL) bool {
	host := strings.ToLower(endpoint.Hostname())
	return amazonS3.MatchString(host) || strings.EqualFold(host, os.Getenv(roleHostVariable))
}

func credentialsFor(endpoint *url.URL) *credentials.Credentials {
	sources := []credentials.Provider{&credentials.EnvAWS{}, &credentials.FileAWSCredentials{}}
	if mayUseRole(endpoint) {
		sources = append(sources, &credentials.IAM{})
	}
	return credentials.NewChainCredentials(sources)
}

// explainDenial says so if the store has refused a request that went unsigned, because the role was withheld.
func (b *bucket) explainDenial(failure error) error {
	endpoint := b.client.EndpointURL()
	if minio.ToErrorResponse(failure).StatusCode != http.StatusForbidden || mayUseRole(endpoint) {
		return failure
	}
	if keys, err := b.client.GetCreds(); err != nil || !keys.SignerType.IsAnonymous() {
		return failure
	}
	return fmt.Errorf("no credentials were found: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or %s=%s to use the machine's role: %w",
		roleHostVariable, endpoint.Hostname(), failure)
}
