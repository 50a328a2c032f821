package api_test

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/client"
	"github.com/dorellpay/onelog/internal/testkit/devtest"
)

// largeRequestSize exceeds every message of a TLS handshake.
const largeRequestSize = 8 << 10

// responseDropper discards the input of all its connections from the first large request until isHealed is set.
type responseDropper struct{ hasSent, isHealed atomic.Bool }

type droppingConnection struct {
	net.Conn
	dropper *responseDropper
}

func (d *responseDropper) isDropping() bool { return d.hasSent.Load() && !d.isHealed.Load() }

func (d *responseDropper) dialAddress(ctx context.Context, address string) (net.Conn, error) {
	if d.isDropping() {
		return nil, errors.New("the network is partitioned")
	}
	connection, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	return droppingConnection{connection, d}, err
}

func (c droppingConnection) Write(data []byte) (int, error) {
	if len(data) >= largeRequestSize {
		c.dropper.hasSent.Store(true)
	}
	return c.Conn.Write(data)
}

func (c droppingConnection) Read(buffer []byte) (int, error) {
	size, err := c.Conn.Read(buffer)
	if !c.dropper.isDropping() {
		return size, err
	}
	// The connection stays open, because a node drops the requests of a closed one.
	for err == nil {
		_, err = c.Conn.Read(buffer)
	}
	return 0, err
}

func TestSessionWrite_IsNotRetriedUnderAnotherCertificateName(t *testing.T) {
	server := newServerProcess(t)
	c := secureCluster{certificateDirectory: createCertificates(t), endpoints: []string{server.clientAddress}}
	server.startProcess(t, c.newCommandLine("node"), server.getArguments())
	c.newCommandLine("admin").requireStatus(t, 0, "init", "--shards", "1", "--replicas", "1", "--endpoints", server.clientAddress)
	ctx, observer := devtest.NewContext(t), c.newClient(t, "reader")
	getBalance := func() string {
		record, err := observer.Get(ctx, "{a}/balance")
		if !errors.Is(err, client.ErrNotFound) {
			require.NoError(t, err)
		}
		return string(record.Value)
	}

	var dropper responseDropper
	config, renamed := c.loadConfig(t, "owner"), c.loadConfig(t, "admin")
	config.DynamicRecordSizingDisabled = true
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
		if dropper.isHealed.Load() {
			return &renamed.Certificates[0], nil
		}
		return &config.Certificates[0], nil
	}
	store, results := newClient(t, client.Config{Endpoints: c.endpoints, TLS: config, DialContext: dropper.dialAddress}), make(chan error, 1)
	_, err := store.Put(ctx, "{a}/receipt", nil)
	require.NoError(t, err)
	go func() {
		_, err := store.Transact(ctx, []client.Operation{client.Increment("{a}/balance", 1), client.Put("{a}/receipt", make([]byte, largeRequestSize))})
		results <- err
	}()
	devtest.WaitUntil(t, "the first attempt is applied", func() bool { return getBalance() == "1" })
	devtest.WaitUntil(t, "the client has withdrawn that attempt", func() bool { return store.GetStats().RetryCount > 0 })
	dropper.isHealed.Store(true)
	require.ErrorIs(t, <-results, client.ErrUnknown)
	require.Equal(t, "1", getBalance())

	_, err = store.Increment(ctx, "{a}/balance", 1)
	require.NoError(t, err, "a new call uses the new name")
}
