package transport

import (
	"context"
	"errors"
	"fmt"
	"time"
)

// A copy of a data directory has the original's IDs, and may advertise its
// addresses. What it cannot do is answer at those addresses. A probe is a hello
// without a store ID, whose answer names the boot of the process that does.

var (
	// ErrNoListener reports that a probe could not connect.
	ErrNoListener = errors.New("no connection to the address")
	errProbed     = errors.New("the connection was a probe")
)

func (t *Transport) sendProbe(address string, probe hello) (bootID uint64, err error) {
	ctx, cancel := context.WithTimeout(t.ctx, ResponseTimeout)
	defer cancel()
	socket, err := t.config.Network.Dial(ctx, address)
	if err != nil {
		return 0, fmt.Errorf("%w: %w", ErrNoListener, err)
	}
	defer socket.Close()
	if err := socket.SetDeadline(time.Now().Add(ResponseTimeout)); err != nil {
		return 0, err
	}
	probe.storeID = 0
	if err := writeHello(socket, probe); err != nil {
		return 0, err
	}
	answer, err := readHello(socket)
	return answer.position.BootID, err
}

func (t *Transport) buildProbeAnswer(probe hello) hello {
	return hello{version: t.getSentVersion(), clusterID: t.config.ClusterID, fromNodeID: uint64(t.config.NodeID), toNodeID: probe.fromNodeID, position: t.config.Log.GetPosition()}
}

// ProbeOwnAddress reports whether this process is the one at the node's registered address.
func (t *Transport) ProbeOwnAddress() (isOwn bool, err error) {
	// The probe names no recipient, so a release without probes refuses it.
	probe := t.buildProbeAnswer(hello{})
	bootID, err := t.sendProbe(t.config.ResolveAddress(t.config.NodeID), probe)
	return bootID == probe.position.BootID, err
}

// checkCaller fails unless the process that has dialed is the one at the peer's registered address.
func (p *Peer) checkCaller(caller hello) error {
	address := p.transport.config.ResolveAddress(p.nodeID)
	// A node that joined after the local topology has no address yet.
	if address == "" || p.registeredBootID.Load() == caller.position.BootID {
		return nil
	}
	bootID, err := p.transport.sendProbe(address, p.buildHello())
	if err != nil {
		return fmt.Errorf("check the caller that claims to be node %d at %s: %w", p.nodeID, address, err)
	}
	p.registeredBootID.Store(bootID)
	if bootID != caller.position.BootID {
		return fmt.Errorf("%w: the caller claims to be node %d, but another process answers at %s; it may run on a copy of that node's data directory",
			errIncompatible, p.nodeID, address)
	}
	return nil
}

// SetDialing allows or forbids new connections to peers. New allows them.
func (t *Transport) SetDialing(isAllowed bool) {
	t.isDialingForbidden.Store(!isAllowed)
	t.wakeDialer()
}
