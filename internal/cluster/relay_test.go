package cluster

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	adminv1 "github.com/dorellpay/onelog/proto/onelog/admin/v1"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

func TestRelayCall_RefusesOtherAddressesAndMethods(t *testing.T) {
	service := &adminService{
		metadata: metadata{&recordNode{topology: &nodev1.Topology{Nodes: []*nodev1.NodeDescriptor{{Id: 1, ClientAddress: "member"}}}}},
		dial:     func(address string) (*grpc.ClientConn, error) { return nil, errors.New("dialed " + address) },
	}
	for _, test := range []struct{ address, method, expected string }{
		{"member", nodev1.Node_GetStatus_FullMethodName, "dialed member"},
		{"other", nodev1.Node_GetStatus_FullMethodName, `no node with client address "other"`},
		{"member", nodev1.Node_ReadShard_FullMethodName, "no unary method"},
		{"member", adminv1.Admin_RelayCall_FullMethodName, "no unary method"},
	} {
		_, err := service.RelayCall(t.Context(), &adminv1.RelayCallRequest{ClientAddress: test.address, Method: test.method})
		require.ErrorContains(t, err, test.expected)
	}
}
