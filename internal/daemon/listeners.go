package daemon

import (
	"context"
	"net"

	"github.com/dorellpay/onelog/internal/network"
)

// maxProbeConnectionCount bounds the descriptors that callers without a certificate can hold.
const maxProbeConnectionCount = 16

// listeners are the ports of a process, apart from the peer port. health is nil without a HealthListenAddress.
type listeners struct{ client, http, health net.Listener }

// openListeners also returns those that it has opened before an error.
func openListeners(ctx context.Context, plainNetwork network.Network, config Config) (ports listeners, err error) {
	ports.client, err = plainNetwork.Listen(ctx, config.ClientListenAddress)
	if err == nil {
		ports.http, err = plainNetwork.Listen(ctx, config.HTTPListenAddress)
	}
	if err == nil && config.HealthListenAddress != "" {
		ports.health, err = network.Limited{Network: plainNetwork, ConnectionCount: maxProbeConnectionCount}.Listen(ctx, config.HealthListenAddress)
	}
	return ports, err
}

func (l listeners) closeAll() {
	for _, listener := range []net.Listener{l.health, l.http, l.client} {
		if listener != nil {
			_ = listener.Close()
		}
	}
}
