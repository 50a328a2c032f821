package discovery_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/dorellpay/onelog/internal/discovery"
	"github.com/dorellpay/onelog/internal/retry"
	"github.com/dorellpay/onelog/internal/testkit/servertest"
)

func TestFindCluster_SelectsNoClusterByHalfOfTheEndpoints(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		finder, first, second := startTwoClusters(t)
		endpoints := []string{servertest.GetAddress(1), "other"}
		second.Nodes[1].Process.SetPaused(true)
		_, err := finder.FindCluster(t.Context(), endpoints)
		require.ErrorContains(t, err, "has only 1 of 2 endpoints: [other] do not answer")
		require.False(t, retry.IsPermanent(err))

		finder.ClusterID = first.Topology.Load().ClusterId
		_, err = finder.FindCluster(t.Context(), endpoints)
		require.NoError(t, err)
	})
}

func TestFindCluster_CountsEndpointsWithARefusedCertificateAgainstAStrayOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		finder, first, _ := startTwoClusters(t)
		dial, failure := finder.Dial, "x509: certificate has expired"
		finder.Dial = func(address string) (*grpc.ClientConn, error) {
			if address == "failing" {
				return grpc.NewClient("passthrough:///failing", grpc.WithTransportCredentials(insecure.NewCredentials()),
					grpc.WithContextDialer(func(context.Context, string) (net.Conn, error) { return nil, errors.New(failure) }))
			}
			return dial(address)
		}
		endpoints := []string{servertest.GetAddress(1), "failing"}
		_, err := finder.FindCluster(t.Context(), endpoints)
		require.ErrorContains(t, err, "has only 1 of 2 endpoints")
		require.ErrorContains(t, err, failure)

		failure = "missing port in address"
		routing, err := finder.FindCluster(t.Context(), endpoints)
		require.NoError(t, err)
		require.Equal(t, first.Topology.Load().ClusterId, routing.ClusterId)
	})
}

func TestCheckMajority_CountsASilentEndpointByWhatTheClusterKnowsOfIt(t *testing.T) {
	lookupHost := func(_ context.Context, host string) ([]string, error) {
		return []string{strings.Replace(host, "alias", "10.0.0.", 1)}, nil
	}
	for endpoints, isExpected := range map[string]bool{
		"10.0.0.1:1": true, "alias1:1": true, "alias1:2": false, "10.0.0.9:1": false, "10.0.0.1:1 10.0.0.9:1": true,
		"10.0.0.2:1": false, "alias2:1": false, "10.0.0.3:1": true, "alias3:1": true, "10.0.0.3:1 10.0.0.9:1": false,
	} {
		err := discovery.Census{
			AnswerCount: 1, SilentEndpoints: strings.Fields(endpoints),
			NodeAddresses: []string{"10.0.0.1:1", "10.0.0.2:1"}, ReusedAddresses: []string{"10.0.0.2:1"}, LostAddresses: []string{"10.0.0.3:1"},
		}.CheckMajority(t.Context(), lookupHost)
		require.Equal(t, isExpected, err == nil, "%s: %v", endpoints, err)
	}
}

func TestCheckMajority_LetsEmptyNodesYieldOnlyATie(t *testing.T) {
	own, other := &discovery.EmptyNodeError{ClusterName: "own"}, &discovery.EmptyNodeError{ClusterName: "other"}
	for name, test := range map[string]struct {
		answerCount int
		failures    []error
		isExpected  bool
	}{
		"tie":                {2, []error{own, own}, true},
		"single endpoint":    {1, []error{own}, false},
		"mostly empty":       {2, []error{own, own, own}, false},
		"one that is silent": {2, []error{own, nil}, false},
		"another name":       {2, []error{own, other}, false},
	} {
		census := discovery.Census{ClusterName: "own", AnswerCount: test.answerCount}
		for index, err := range test.failures {
			census.AddSilentEndpoint(fmt.Sprint("node", index), err)
		}
		require.Equal(t, test.isExpected, census.CheckMajority(t.Context(), nil) == nil, name)
	}
}
