package devcluster

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"sync"
	"time"

	"github.com/dorellpay/onelog/internal/clock"
	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/rpc"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

const (
	statusTimeout = 5 * time.Second
	pollInterval  = 50 * time.Millisecond
)

// GetNodeStatus returns one node's status, with its replicas.
func (c *Cluster) GetNodeStatus(ctx context.Context, id uint32) (*nodev1.NodeStatus, error) {
	found, err := c.findMember(id)
	if err != nil {
		return nil, err
	}
	var status *nodev1.NodeStatus
	if err := cluster.ProbeNode(ctx, statusTimeout, func(ctx context.Context) (err error) {
		// The backoff would delay the detection of a restart.
		rpc.SkipBackoff(found.connection)
		status, err = nodev1.NewNodeClient(found.connection).GetStatus(ctx, &nodev1.GetStatusRequest{})
		return err
	}); err != nil {
		return nil, fmt.Errorf("get status of node %d: %w", id, err)
	}
	return status, nil
}

// GetStatuses returns the statuses of the nodes that run and are not paused, by
// node ID. The error names those of them that did not answer.
func (c *Cluster) GetStatuses(ctx context.Context) (map[uint32]*nodev1.NodeStatus, error) {
	var (
		group    sync.WaitGroup
		mutex    sync.Mutex
		errs     []error
		statuses = map[uint32]*nodev1.NodeStatus{}
	)
	for _, node := range c.GetNodes() {
		if found, err := c.findMember(node.ID); err != nil || !found.process.isRunning() || found.process.paused.Load() {
			continue
		}
		group.Go(func() {
			status, err := c.GetNodeStatus(ctx, node.ID)
			mutex.Lock()
			defer mutex.Unlock()
			if errs = append(errs, err); err == nil {
				statuses[node.ID] = status
			}
		})
	}
	group.Wait()
	return statuses, errors.Join(errs...)
}

// CheckReadiness fails unless the node's /readyz answers 200.
func (c *Cluster) CheckReadiness(ctx context.Context, id uint32) error {
	found, err := c.findMember(id)
	if err != nil {
		return err
	}
	address := url.URL{Scheme: "http", Host: found.HTTPAddress, Path: "/readyz"}
	if c.dialer.TLS != nil {
		address.Scheme = "https"
	}
	ctx, cancel := cluster.WithRunningTimeout(ctx, statusTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, address.String(), nil)
	if err != nil {
		return err
	}
	response, err := (&http.Transport{TLSClientConfig: c.dialer.TLS, DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("/readyz of node %d answers %s", id, response.Status)
	}
	return nil
}

// WaitLeaders waits until every shard and the metadata group have a leader that
// has caught up.
func (c *Cluster) WaitLeaders(ctx context.Context) error {
	return waitUntil(ctx, "wait for leaders", func() error {
		// A minority of nodes may be unreachable.
		statuses, statusErr := c.GetStatuses(ctx)
		if err := c.checkLeaders(statuses); err != nil {
			return errors.Join(err, statusErr)
		}
		return nil
	})
}

// WaitReady waits until every shard has a leader, and every node that runs and
// is not paused is ready.
func (c *Cluster) WaitReady(ctx context.Context) error {
	return waitUntil(ctx, "wait until ready", func() error {
		statuses, err := c.GetStatuses(ctx)
		if err != nil {
			return err
		}
		for id, status := range statuses {
			if !status.Ready {
				return fmt.Errorf("node %d is not ready: state %s, problem %q", id, status.State, status.Problem)
			}
		}
		return c.checkLeaders(statuses)
	})
}

func (c *Cluster) waitListening(ctx context.Context) error {
	return waitUntil(ctx, "wait for listeners", func() error {
		_, err := c.GetStatuses(ctx)
		return err
	})
}

func (c *Cluster) checkLeaders(statuses map[uint32]*nodev1.NodeStatus) error {
	ledShards := map[uint32]bool{}
	for _, status := range statuses {
		for _, replica := range status.Replicas {
			if replica.IsLeader && replica.CaughtUp {
				ledShards[replica.ShardId] = true
			}
		}
	}
	if groupCount := c.GetShape().ShardCount + 1; len(ledShards) < groupCount {
		return fmt.Errorf("%d of %d Raft groups have no leader", groupCount-len(ledShards), groupCount)
	}
	return nil
}

// waitUntil polls check until it returns nil or ctx ends.
func waitUntil(ctx context.Context, operation string, check func() error) error {
	if err := clock.WaitUntil(ctx, pollInterval, check); err != nil {
		return fmt.Errorf("%s: %w\nlast check: %w", operation, context.Cause(ctx), err)
	}
	return nil
}
