package objects

import (
	"fmt"
	"net/http"
	"net/url"
	"os"
	"strings"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

// roleHostVariable names one host outside Amazon that may see the machine's role, such as a proxy.
const roleHostVariable = "WEFT_ROLE_HOST"

// mayUseRole reports whether an endpoint is trusted with the key ID and token of the machine's role, which every request carries.
func mayUseRole(endpoint *url.URL) bool {
	host := strings.ToLower(endpoint.Hostname())
	isAmazon := strings.HasSuffix(host, ".amazonaws.com") || strings.HasSuffix(host, ".amazonaws.com.cn")
	return isAmazon || strings.EqualFold(host, os.Getenv(roleHostVariable))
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
