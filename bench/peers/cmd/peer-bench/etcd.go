package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	etcd "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/dorellpay/onelog/bench/peers/internal/protocol"
	"github.com/dorellpay/onelog/internal/bench"
	"github.com/dorellpay/onelog/internal/request"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

const (
	// etcdWorkerCount stays below the 5,000 unapplied entries at which etcd refuses requests.
	etcdWorkerCount     = 4096
	etcdConnectionCount = 32
	// leaseInterval is how long tokens share a lease.
	leaseInterval = 500 * time.Millisecond
)

func startEtcd(ctx context.Context, cluster *servers, o options) (bench.Target, error) {
	var members []string
	for index := range o.nodeCount {
		members = append(members, fmt.Sprintf("node%d=http://%s", index, protocol.GetRaftAddress(o.basePort, index)))
	}
	environment := []string{"GOGC=400"}
	if o.cpuCount != 0 {
		environment = append(environment, fmt.Sprint("GOMAXPROCS=", o.cpuCount))
	}
	for index := range o.nodeCount {
		peerURL, clientURL := "http://"+protocol.GetRaftAddress(o.basePort, index), "http://"+protocol.GetClientAddress(o.basePort, index)
		arguments := slices.Concat([]string{
			fmt.Sprint("--name=node", index), "--data-dir=etcd", "--initial-cluster=" + strings.Join(members, ","),
			"--listen-peer-urls=" + peerURL, "--initial-advertise-peer-urls=" + peerURL,
			"--listen-client-urls=" + clientURL, "--advertise-client-urls=" + clientURL,
			"--quota-backend-bytes=8000000000", "--log-level=error",
		}, o.serverArguments)
		if err := cluster.startServer("etcd-server", arguments, environment, nil); err != nil {
			return bench.Target{}, err
		}
	}
	var leader string
	err := retryUntilStarted(ctx, func() error {
		leader = protocol.GetClientAddress(o.basePort, rand.IntN(o.nodeCount))
		return checkEtcdLeader(ctx, leader)
	})
	store := &etcdStore{counters: map[string]*etcdCounter{}}
	for err == nil && len(store.clients) < etcdConnectionCount {
		var client *etcd.Client
		client, err = connectEtcd(leader)
		store.clients = append(store.clients, client)
	}
	if err != nil {
		return bench.Target{}, err
	}
	driver := bench.NewWorkerDriver(etcdWorkerCount, store.executeRequest)
	return bench.Target{Drivers: []bench.Driver{driver}, Setup: driver, ShardCount: 1}, nil
}

func connectEtcd(address string) (*etcd.Client, error) {
	return etcd.New(etcd.Config{Endpoints: []string{address}, Logger: zap.NewNop()})
}

func checkEtcdLeader(ctx context.Context, address string) error {
	client, err := connectEtcd(address)
	if err != nil {
		return err
	}
	defer client.Close()
	ctx, cancel := context.WithTimeout(ctx, 3*time.Second)
	defer cancel()
	status, err := client.Status(ctx, address)
	if err == nil && status.Leader != status.Header.MemberId {
		return fmt.Errorf("%s is not the leader", address)
	}
	return err
}

// etcdStore maps operations to etcd's. A version is a modification revision.
type etcdStore struct {
	clients []*etcd.Client

	leaseMutex     sync.Mutex
	lease          etcd.LeaseID
	leaseGrantedAt time.Time

	counterMutex sync.Mutex
	counters     map[string]*etcdCounter
}

func (s *etcdStore) pickClient() *etcd.Client { return s.clients[rand.IntN(len(s.clients))] }

func (s *etcdStore) executeRequest(ctx context.Context, message *onelogv1.Request) *onelogv1.Response {
	operation := message.Operations[0]
	if operation.Type == request.Increment {
		return s.incrementCounter(ctx, operation)
	}
	response, err := s.executeOperation(ctx, operation)
	if err != nil {
		return convertEtcdError(err)
	}
	return response
}

func convertEtcdError(err error) *onelogv1.Response {
	if errors.Is(err, rpctypes.ErrTooManyRequests) {
		return bench.NewFailure(request.NotApplied, onelogv1.ErrorCode_ERROR_CODE_OVERLOADED, err)
	}
	return bench.NewFailure(request.Unknown, onelogv1.ErrorCode_ERROR_CODE_UNAVAILABLE, err)
}

func (s *etcdStore) executeOperation(ctx context.Context, operation *onelogv1.Operation) (*onelogv1.Response, error) {
	key := string(operation.Key)
	switch {
	case operation.Type == request.Get:
		response, err := s.pickClient().Get(ctx, key)
		if err != nil {
			return nil, err
		}
		return describeRecord(true, response.Kvs), nil
	case operation.Condition == onelogv1.Condition_CONDITION_NONE:
		response, err := s.pickClient().Put(ctx, key, string(operation.Value))
		if err != nil {
			return nil, err
		}
		return newResponse(true, uint64(response.Header.Revision), 0, nil), nil
	case operation.TtlMs != 0:
		lease, err := s.getLease(ctx, operation.TtlMs)
		if err != nil {
			return nil, err
		}
		return s.compareAndSet(ctx, key, 0, string(operation.Value), etcd.WithLease(lease))
	default:
		return s.compareAndSet(ctx, key, operation.ExpectedVersion, string(operation.Value))
	}
}

func describeRecord(isApplied bool, records []*mvccpb.KeyValue) *onelogv1.Response {
	if len(records) == 0 {
		return newResponse(isApplied, 0, 0, nil)
	}
	return newResponse(isApplied, uint64(records[0].ModRevision), 0, records[0].Value)
}

func (s *etcdStore) compareAndSet(ctx context.Context, key string, version uint64, value string, options ...etcd.OpOption) (*onelogv1.Response, error) {
	response, err := s.pickClient().Txn(ctx).If(etcd.Compare(etcd.ModRevision(key), "=", int64(version))).
		Then(etcd.OpPut(key, value, options...)).Else(etcd.OpGet(key)).Commit()
	if err != nil {
		return nil, err
	}
	if !response.Succeeded {
		return describeRecord(false, response.Responses[0].GetResponseRange().Kvs), nil
	}
	return newResponse(true, uint64(response.Header.Revision), 0, nil), nil
}

func (s *etcdStore) getLease(ctx context.Context, ttlMs uint64) (etcd.LeaseID, error) {
	s.leaseMutex.Lock()
	defer s.leaseMutex.Unlock()
	if time.Since(s.leaseGrantedAt) > leaseInterval {
		response, err := s.pickClient().Grant(ctx, int64(ttlMs+999)/1000)
		if err != nil {
			return 0, err
		}
		s.lease, s.leaseGrantedAt = response.ID, time.Now()
	}
	return s.lease, nil
}

// etcdCounter combines the waiting increments of one key into one compare-and-set.
// etcd has no increment, and separate retry loops would collapse on a hot key.
type etcdCounter struct {
	// waiting and isBusy are guarded by etcdStore.counterMutex.
	waiting []etcdIncrement
	isBusy  bool
	// version and value cache the record. Version 0 means not known.
	version uint64
	value   int64
}

type etcdIncrement struct {
	ctx       context.Context
	operation *onelogv1.Operation
	response  chan *onelogv1.Response
}

func (s *etcdStore) incrementCounter(ctx context.Context, operation *onelogv1.Operation) *onelogv1.Response {
	key, increment := string(operation.Key), etcdIncrement{ctx, operation, make(chan *onelogv1.Response, 1)}
	s.counterMutex.Lock()
	counter := s.counters[key]
	if counter == nil {
		counter = new(etcdCounter)
		s.counters[key] = counter
	}
	if counter.waiting = append(counter.waiting, increment); !counter.isBusy {
		counter.isBusy = true
		go s.drainCounter(key, counter)
	}
	s.counterMutex.Unlock()
	return <-increment.response
}

func (s *etcdStore) drainCounter(key string, counter *etcdCounter) {
	for {
		s.counterMutex.Lock()
		increments := counter.waiting
		counter.waiting, counter.isBusy = nil, len(increments) > 0
		s.counterMutex.Unlock()
		if len(increments) == 0 {
			return
		}
		responses, err := s.commitIncrements(increments[0].ctx, key, counter, increments)
		for index, increment := range increments {
			if err != nil {
				increment.response <- convertEtcdError(err)
			} else {
				increment.response <- responses[index]
			}
		}
	}
}

func (s *etcdStore) commitIncrements(ctx context.Context, key string, counter *etcdCounter, increments []etcdIncrement) ([]*onelogv1.Response, error) {
	var current *onelogv1.Response
	if counter.version == 0 {
		var err error
		if current, err = s.executeOperation(ctx, &onelogv1.Operation{Type: request.Get, Key: []byte(key)}); err != nil {
			return nil, err
		}
	}
	for {
		if current != nil {
			counter.version = current.Results[0].Version
			counter.value, _ = strconv.ParseInt(string(current.Results[0].Value), 10, 64) // an absent key counts as 0
		}
		value, responses := counter.value, make([]*onelogv1.Response, len(increments))
		for index, increment := range increments {
			operation := increment.operation
			isApplied := operation.Min == nil || value+operation.Delta >= *operation.Min
			if isApplied {
				value += operation.Delta
			}
			responses[index] = newResponse(isApplied, 0, value, nil)
		}
		var err error
		if current, err = s.compareAndSet(ctx, key, counter.version, strconv.FormatInt(value, 10)); err != nil {
			return nil, err
		}
		if current.Outcome == request.Applied {
			counter.version, counter.value = current.Results[0].Version, value
			for _, response := range responses {
				response.Results[0].Version = counter.version
			}
			return responses, nil
		}
	}
}
