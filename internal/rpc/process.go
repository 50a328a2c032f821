package rpc

import (
	"context"
	"fmt"
	"strconv"
	"strings"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/dorellpay/onelog/internal/retry"
)

const (
	processIDKey   = "onelog-process-id"
	addressKey     = "onelog-registered-address"
	isConfirmedKey = "onelog-address-confirmed"
)

// Process describes, in gRPC metadata, a node process that makes a call or returns a
// cluster's addresses. A copy of a node has the original's addresses, but not its ID.
type Process struct {
	// ID is empty if the metadata has no description.
	ID string
	// RegisteredAddress is the node's client address.
	RegisteredAddress string
	// IsConfirmed is false until a peer has found the process at its address.
	IsConfirmed bool
}

// ParseProcess returns the description in metadata, whose values for a key getValues returns.
func ParseProcess(getValues func(key string) []string) Process {
	getValue := func(key string) string { return strings.Join(getValues(key), "") }
	return Process{getValue(processIDKey), getValue(addressKey), getValue(isConfirmedKey) != "false"}
}

// callerCredentials is a credentials.PerRPCCredentials that describes the caller.
type callerCredentials Process

func (c callerCredentials) GetRequestMetadata(context.Context, ...string) (map[string]string, error) {
	if c.ID == "" {
		return nil, nil
	}
	return map[string]string{processIDKey: c.ID, addressKey: c.RegisteredAddress}, nil
}

func (callerCredentials) RequireTransportSecurity() bool { return false }

// SetHeader adds p to the response of the call of ctx, if that is a gRPC call.
func (p Process) SetHeader(ctx context.Context) {
	_ = grpc.SetHeader(ctx, metadata.Pairs(processIDKey, p.ID, addressKey, p.RegisteredAddress, isConfirmedKey, strconv.FormatBool(p.IsConfirmed)))
}

// FetchAddresses calls fetch, which returns a cluster's addresses, at endpoint. It
// fails unless these addresses lead this caller to the process that returned them.
func FetchAddresses[T any](endpoint string, fetch func(address string, option grpc.CallOption) (T, error)) (result T, process Process, err error) {
	fetchProcess := func(address string) (T, Process, error) {
		var header metadata.MD
		answer, err := fetch(address, grpc.Header(&header))
		return answer, ParseProcess(header.Get), err
	}
	result, process, err = fetchProcess(endpoint)
	if err != nil || process.ID == "" || process.RegisteredAddress == endpoint {
		return result, process, err
	}
	result, registered, err := fetchProcess(process.RegisteredAddress)
	if err != nil {
		return result, process, fmt.Errorf("the node does not answer at its registered address %s: %w", process.RegisteredAddress, ConvertError(err))
	}
	if registered.ID == process.ID {
		return result, process, nil
	}
	err = fmt.Errorf("another process answers at the node's registered address %s: it is a copy of that node", process.RegisteredAddress)
	// A restart between the two calls also changes the ID, but then the first process is gone.
	if _, current, _ := fetchProcess(endpoint); current.ID == process.ID {
		err = retry.MarkPermanent(err)
	}
	return result, process, err
}
