// Package faultnode injects faults into a real server process, below the disk,
// network and clock interfaces. It is not part of the onelog binary.
//
// A fault node reads its faults from a file next to its data directory, at its
// start and on SIGUSR1.
package faultnode

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/dorellpay/onelog/internal/clock"
	"github.com/dorellpay/onelog/internal/daemon"
	"github.com/dorellpay/onelog/internal/devcluster"
)

// MainPackage builds a binary whose server command is a fault node.
const MainPackage = "github.com/dorellpay/onelog/internal/testkit/faultnode/faultnode"

// Faults is the state of one node. The zero value is a healthy node.
type Faults struct {
	// HeldShards do not flush. HoldAllShards holds every shard.
	HeldShards    []uint32
	HoldAllShards bool
	// StallDisk blocks every write and sync.
	StallDisk bool
	// SyncDelay lengthens every sync.
	SyncDelay time.Duration
	// FillDisk fails every write that needs new space with ENOSPC.
	FillDisk bool
	// FailSync fails every sync with EIO.
	FailSync bool
	// DropInbound and DropOutbound lose traffic silently. A connection that lost
	// data is closed when the fault ends.
	DropInbound, DropOutbound bool
	// SpareClients limits the loss to the peer port and to connections to other nodes.
	SpareClients bool
	ClockOffset  time.Duration
}

func getFaultPath(dataDirectory string) string { return filepath.Clean(dataDirectory) + ".faults.json" }

// SetFaults replaces the faults of a node that is stopped or that listens already.
// They persist across restarts, and take effect shortly after the return.
func SetFaults(cluster *devcluster.Cluster, id uint32, faults Faults) error {
	nodes := cluster.GetNodes()
	if id == 0 || int(id) > len(nodes) {
		return fmt.Errorf("node ID is %d, expected 1 to %d", id, len(nodes))
	}
	node := nodes[id-1]
	path := getFaultPath(node.DataDirectory)
	encoded, err := json.Marshal(faults)
	if err := errors.Join(err, os.WriteFile(path+".tmp", encoded, 0o644), os.Rename(path+".tmp", path)); err != nil || !cluster.IsRunning(id) {
		return err
	}
	return syscall.Kill(node.PID, syscall.SIGUSR1)
}

// faultState is immutable. replaced is closed when a newer state replaces it.
type faultState struct {
	Faults
	replaced chan struct{}
}

type injector struct {
	state atomic.Pointer[faultState]
}

func (i *injector) storeFaults(faults Faults) {
	if previous := i.state.Swap(&faultState{faults, make(chan struct{})}); previous != nil {
		close(previous.replaced)
	}
}

func (i *injector) loadFile(path string) error {
	var faults Faults
	encoded, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(encoded, &faults)
	}
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return fmt.Errorf("load faults from %s: %w", path, err)
	}
	i.storeFaults(faults)
	return nil
}

// waitWhile blocks while isActive holds. It returns false if cancel ends the wait.
func (i *injector) waitWhile(isActive func(*Faults) bool, cancel <-chan struct{}) bool {
	for state := i.state.Load(); isActive(&state.Faults); state = i.state.Load() {
		select {
		case <-state.replaced:
		case <-cancel:
			return false
		}
	}
	return true
}

// Install wraps config's disk, network and clock, and follows the fault file until
// ctx ends.
func Install(ctx context.Context, config *daemon.Config) error {
	faults, path, signals := new(injector), getFaultPath(config.Node.DataDirectory), make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGUSR1)
	if err := faults.loadFile(path); err != nil {
		return err
	}
	logger := config.Node.Logger
	go func() {
		for {
			select {
			case <-signals:
				err := faults.loadFile(path)
				logger.Warn("faults changed", "faults", faults.state.Load().Faults, "error", err)
			case <-ctx.Done():
				faults.storeFaults(Faults{}) // a stalled disk would block the stop
				return
			}
		}
	}()
	config.Node.FS = newFaultFS(config.Node.FS, faults)
	config.Node.Network = &faultNetwork{config.Node.Network, faults, config.Node.PeerListenAddress, config.ClientListenAddress}
	config.Node.Clock = faultClock{config.Node.Clock, faults}
	config.Node.HoldFlush = func(shard uint32) bool {
		state := faults.state.Load()
		return state.HoldAllShards || slices.Contains(state.HeldShards, shard)
	}
	return nil
}

type faultClock struct {
	base   clock.Clock
	faults *injector
}

func (c faultClock) GetUnixMilli() int64 {
	return c.base.GetUnixMilli() + c.faults.state.Load().ClockOffset.Milliseconds()
}
