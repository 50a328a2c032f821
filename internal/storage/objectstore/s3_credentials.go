package objectstore

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/minio/minio-go/v7/pkg/credentials"
	"golang.org/x/sync/singleflight"

	"github.com/dorellpay/onelog/internal/retry"
)

const (
	roleRequestTimeout = 5 * time.Second
	// minRefreshInterval separates two refreshes of credentials that are still valid.
	minRefreshInterval = time.Second
	credentialsAdvice  = "no credentials: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or AWS_PROFILE, or give the process a role"
)

// roleCredentials keeps the credentials of a pod, task or instance until they expire, and refreshes them in the background.
type roleCredentials struct {
	requests singleflight.Group

	mutex       sync.Mutex
	value       credentials.Value
	refreshTime time.Time
}

// processRole is shared, because a node opens a store for each call.
var processRole = &roleCredentials{}

func (r *roleCredentials) refreshValue(client *http.Client) (any, error) {
	value, err := (&credentials.IAM{Client: client}).RetrieveWithCredContext(nil)
	if err == nil && value.AccessKeyID == "" {
		err = errors.New("the response has no access key")
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.refreshTime = time.Now().Add(minRefreshInterval)
	if err == nil {
		r.value, r.refreshTime = value, r.refreshTime.Add(time.Until(value.Expiration)/5*4)
	}
	return value, err
}

func (r *roleCredentials) getValue(client *http.Client) (credentials.Value, error) {
	isConfigured := os.Getenv("AWS_WEB_IDENTITY_TOKEN_FILE")+os.Getenv("AWS_CONTAINER_CREDENTIALS_RELATIVE_URI")+os.Getenv("AWS_CONTAINER_CREDENTIALS_FULL_URI") != ""
	if !isConfigured && strings.EqualFold(os.Getenv("AWS_EC2_METADATA_DISABLED"), "true") {
		return credentials.Value{}, retry.MarkPermanent(errors.New(credentialsAdvice))
	}
	r.mutex.Lock()
	value, refreshTime := r.value, r.refreshTime
	r.mutex.Unlock()
	refresh := func() (any, error) { return r.refreshValue(client) }
	if time.Now().Before(value.Expiration) {
		if time.Now().After(refreshTime) {
			r.requests.DoChan("", refresh)
		}
		return value, nil
	}
	refreshed, err, _ := r.requests.Do("", refresh)
	switch {
	case err == nil:
		return refreshed.(credentials.Value), nil
	case isConfigured || value.AccessKeyID != "":
		return value, fmt.Errorf("get the credentials of the role: %w", err)
	}
	// Nothing indicates that this machine has a role.
	return value, retry.MarkPermanent(fmt.Errorf("%s (instance metadata: %w)", credentialsAdvice, err))
}

// signingProvider fails where the library's chain of providers would send an unsigned request.
type signingProvider struct {
	environment, profile *credentials.Credentials
	client               *http.Client
	// hasProfile is set once the profile has supplied credentials. Its credential_process may fail now and then.
	hasProfile *atomic.Bool
}

func newCredentials(transport http.RoundTripper) *credentials.Credentials {
	return credentials.New(signingProvider{
		environment: credentials.NewEnvAWS(), profile: credentials.NewFileAWSCredentials("", ""), hasProfile: &atomic.Bool{},
		client: &http.Client{Transport: transport, Timeout: roleRequestTimeout},
	})
}

func (p signingProvider) RetrieveWithCredContext(credentialContext *credentials.CredContext) (credentials.Value, error) {
	isComplete := func(value credentials.Value) bool { return value.AccessKeyID != "" && value.SecretAccessKey != "" }
	if value, _ := p.environment.GetWithContext(credentialContext); isComplete(value) {
		return value, nil
	}
	if value, err := p.profile.GetWithContext(credentialContext); isComplete(value) {
		p.hasProfile.Store(true)
		return value, nil
	} else if _, hasFailed := errors.AsType[*exec.ExitError](err); hasFailed || p.hasProfile.Load() {
		return value, fmt.Errorf("get the credentials of the profile: %w", cmp.Or(err, errors.New("it has no keys")))
	}
	return processRole.getValue(p.client)
}

func (p signingProvider) Retrieve() (credentials.Value, error) { return p.RetrieveWithCredContext(nil) }

// IsExpired leaves the caching to the sources.
func (signingProvider) IsExpired() bool { return true }
