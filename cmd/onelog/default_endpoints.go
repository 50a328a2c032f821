package main

import (
	"context"
	"errors"
	"net"
	"slices"
	"syscall"
	"time"
)

// defaultEndpointTimeout bounds a connection attempt of selectListening, which is local.
const defaultEndpointTimeout = 200 * time.Millisecond

// selectListening returns the endpoints that do not refuse a connection, or else the first. Several endpoints
// require a cluster ID, but the default ones are guesses, of which a smaller local cluster has only some.
func selectListening(endpoints []string) []string {
	listening := slices.DeleteFunc(slices.Clone(endpoints), func(endpoint string) bool {
		connection, err := (&net.Dialer{Timeout: defaultEndpointTimeout}).DialContext(context.Background(), "tcp", endpoint)
		if err == nil {
			_ = connection.Close()
		}
		return errors.Is(err, syscall.ECONNREFUSED)
	})
	if len(listening) == 0 {
		return endpoints[:1]
	}
	return listening
}
