package objectstore

import (
	"cmp"
	"crypto/x509"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/s3utils"
)

const s3Scheme = "s3://"

// parseURL returns a prefix that is empty or ends with a slash.
func parseURL(location string) (bucket, prefix string, _ error) {
	bucket, prefix, _ = strings.Cut(strings.TrimPrefix(location, s3Scheme), "/")
	if strings.ContainsAny(bucket, "@:") || strings.Contains(prefix, "@") {
		// The message omits location, which may have a password.
		return "", "", errors.New("an s3:// URL has no user, password or port: set AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY and AWS_ENDPOINT_URL")
	}
	if err := s3utils.CheckValidBucketName(bucket); err != nil {
		return "", "", fmt.Errorf("bucket %q of an s3:// URL: %w", bucket, err)
	}
	if prefix = strings.TrimSuffix(prefix, "/"); prefix == "" {
		return bucket, "", nil
	}
	isInvalid := func(element string) bool { return element == "" || element == "." || element == ".." }
	if slices.ContainsFunc(strings.Split(prefix, "/"), isInvalid) || strings.Contains(prefix, "?") {
		return "", "", fmt.Errorf(`the path of the s3:// URL of bucket %q has a query, or an element that is empty, "." or ".."`, bucket)
	}
	return bucket, prefix + "/", nil
}

// getTransport is shared, so that all stores of a process reuse their connections.
var getTransport = sync.OnceValues(func() (*http.Transport, error) {
	transport, err := minio.DefaultTransport(true)
	if err != nil {
		return nil, err
	}
	// The stallTransport bounds the wait for a response.
	transport.ResponseHeaderTimeout, transport.IdleConnTimeout = 0, 15*time.Second
	if path := os.Getenv("AWS_CA_BUNDLE"); path != "" {
		bundle, err := os.ReadFile(path)
		transport.TLSClientConfig.RootCAs = x509.NewCertPool()
		if !transport.TLSClientConfig.RootCAs.AppendCertsFromPEM(bundle) {
			return nil, fmt.Errorf("AWS_CA_BUNDLE %q: %w", path, cmp.Or(err, errors.New("the file has no PEM certificate")))
		}
	}
	return transport, nil
})

// newClient takes the endpoint and the credentials only from the environment, so a location can name no host.
func newClient() (*minio.Core, error) {
	endpoint, err := url.Parse(cmp.Or(os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL"), "https://s3.amazonaws.com"))
	if err != nil || endpoint.Scheme != "http" && endpoint.Scheme != "https" || endpoint.User != nil || strings.Trim(endpoint.Path, "/") != "" {
		return nil, errors.New("AWS_ENDPOINT_URL or AWS_ENDPOINT_URL_S3 must have the form https://HOST[:PORT] or http://HOST[:PORT]")
	}
	transport, err := getTransport()
	if err != nil {
		return nil, err
	}
	return minio.NewCore(endpoint.Host, &minio.Options{
		Creds: newCredentials(transport), Secure: endpoint.Scheme == "https", Transport: &stallTransport{base: transport},
		Region: cmp.Or(os.Getenv("AWS_REGION"), os.Getenv("AWS_DEFAULT_REGION")), MaxRetries: 1,
	})
}
