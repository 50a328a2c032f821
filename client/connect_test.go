package client_test

import (
	"context"
	"crypto/tls"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/client"
	"github.com/dorellpay/onelog/internal/testkit/servertest"
)

var allEndpoints = []string{servertest.GetAddress(1), servertest.GetAddress(2), servertest.GetAddress(3)}

// connectCluster returns the simulated duration and the error of client.New.
func connectCluster(ctx context.Context, c *servertest.Cluster, config client.Config) (time.Duration, error) {
	config.DialContext = func(ctx context.Context, address string) (net.Conn, error) {
		// The simulated network does not parse addresses as package net does.
		if _, _, err := net.SplitHostPort(address); err != nil {
			return nil, err
		}
		return c.Network.Dial(ctx, address)
	}
	startTime := time.Now()
	store, err := client.New(ctx, config)
	duration := time.Since(startTime)
	if err == nil {
		err = store.Close()
	}
	return duration, err
}

func TestNew_ConnectsSoonAfterAnOutage(t *testing.T) {
	const outageDuration = 30 * time.Second
	for name, startOutage := range map[string]func(*servertest.Cluster) (end func()){
		"restart": func(c *servertest.Cluster) func() {
			c.Nodes[1].Process.Kill()
			return func() { c.StartNode(1) }
		},
		"pause": func(c *servertest.Cluster) func() {
			c.Nodes[1].Process.SetPaused(true)
			return func() { c.Nodes[1].Process.SetPaused(false) }
		},
		"not joined": func(c *servertest.Cluster) func() {
			topology := c.Topology.Swap(nil)
			return func() { c.Topology.Store(topology) }
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := servertest.StartCluster(t)
				time.AfterFunc(outageDuration, startOutage(c))
				// The permanent error of one endpoint does not end the retries of another.
				duration, err := connectCluster(t.Context(), c, client.Config{Endpoints: []string{servertest.GetAddress(1), "node2"}, ClusterID: servertest.ClusterID})
				require.NoError(t, err)
				require.Less(t, duration, outageDuration+2*time.Second)
			})
		})
	}
}

func TestNew_NamesEachAddressAndItsCauseAtTheDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := servertest.StartCluster(t)
		c.Nodes[1].Process.Kill()
		c.Nodes[2].Process.SetPaused(true)
		c.Topology.Store(nil)
		duration, err := connectCluster(t.Context(), c, client.Config{Endpoints: allEndpoints})
		require.ErrorIs(t, err, context.DeadlineExceeded)
		require.Equal(t, 2*time.Minute, duration)

		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
		defer cancel()
		duration, err = connectCluster(ctx, c, client.Config{Endpoints: allEndpoints})
		require.ErrorIs(t, err, context.DeadlineExceeded)
		require.Equal(t, 10*time.Minute, duration)
		for _, expected := range []string{"node1:7401: .*connection refused", "node2:7401: ", "node3:7401: node has not joined"} {
			require.Regexp(t, expected, err.Error())
		}
	})
}

func TestNew_FailsAtOnceForAWrongConfiguration(t *testing.T) {
	for expected, config := range map[string]client.Config{
		"no endpoints":                   {},
		"node1: .*missing port":          {Endpoints: []string{"node1"}},
		"::1:7401: .*too many colons":    {Endpoints: []string{"::1:7401"}},
		"node1:80: .*HTTP/1.1":           {Endpoints: []string{"node1:80"}},
		"node2:7401 .*expected ID 8":     {Endpoints: allEndpoints, ClusterID: 8},
		`node2:7401 .*expected name "b"`: {Endpoints: allEndpoints, ClusterName: "b"},
		"node2:7401: .*TLS handshake":    {Endpoints: allEndpoints, TLS: &tls.Config{MinVersion: tls.VersionTLS13}},
	} {
		synctest.Test(t, func(t *testing.T) {
			duration, err := connectCluster(t.Context(), servertest.StartCluster(t), config)
			require.Error(t, err)
			require.Regexp(t, expected, err.Error())
			require.NotErrorIs(t, err, context.DeadlineExceeded)
			require.Less(t, duration, 20*time.Millisecond, err)
		})
	}
}

func TestNew_RequiresAClusterIDWithSeveralEndpoints(t *testing.T) {
	for name, test := range map[string]struct {
		config                client.Config
		clusterName, variable string
		expected              string
	}{
		"no ID":              {config: client.Config{Endpoints: allEndpoints}, expected: "set ONELOG_CLUSTER_ID"},
		"only a name":        {config: client.Config{Endpoints: allEndpoints, ClusterName: "a"}, clusterName: "a", expected: "set ONELOG_CLUSTER_ID"},
		"one endpoint":       {config: client.Config{Endpoints: []string{allEndpoints[0], allEndpoints[0]}}},
		"remote dev cluster": {config: client.Config{Endpoints: allEndpoints}, clusterName: "dev", expected: "set ONELOG_CLUSTER_ID"},
		"variable":           {config: client.Config{Endpoints: allEndpoints}, variable: "7"},
		"other cluster":      {config: client.Config{Endpoints: allEndpoints}, variable: "8", expected: "expected ID 8"},
		"malformed variable": {config: client.Config{Endpoints: allEndpoints}, variable: "0x7", expected: `ONELOG_CLUSTER_ID: cluster ID "0x7"`},
		"field and variable": {config: client.Config{Endpoints: allEndpoints, ClusterID: 7}, variable: "8"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Setenv("ONELOG_CLUSTER_ID", test.variable)
			synctest.Test(t, func(t *testing.T) {
				c := servertest.StartCluster(t)
				topology := c.Topology.Load().CloneVT()
				topology.ClusterName = test.clusterName
				c.Topology.Store(topology)
				duration, err := connectCluster(t.Context(), c, test.config)
				if test.expected == "" {
					require.NoError(t, err)
					return
				}
				require.ErrorContains(t, err, test.expected)
				require.Less(t, duration, 20*time.Millisecond)
			})
		})
	}
}
