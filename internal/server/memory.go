package server

import (
	"context"
	"errors"
	"time"

	"github.com/dorellpay/onelog/internal/budget"
	"github.com/dorellpay/onelog/internal/clock"
	"github.com/dorellpay/onelog/internal/request"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// The charges of a request, in bytes. The overheads estimate goroutines, buffers and structs.
const (
	// Connections, clients' gRPC calls, and those of nodes and administrators each get 1/overheadDivisor of the memory budget.
	overheadDivisor    = 8
	minOverheadBudget  = 32 << 20
	connectionOverhead = 48 << 10
	callOverhead       = 16 << 10
	streamOverhead     = 32 << 10
	// reflectionOverhead adds the requests and replies that gRPC buffers for a caller that does not read.
	reflectionOverhead  = 256 << 10
	requestOverhead     = 640
	operationOverhead   = 256
	responseOverhead    = 128
	smallResponseCharge = responseOverhead + request.SmallResultSize
	// A message up to smallMessageSize is part of its call's or connection's overhead.
	smallMessageSize = 4 << 10
	// messageCopyCount covers a decoded message and either the entry that it
	// becomes, with the entry's growth, or the router's two encodings.
	messageCopyCount = 3
	// minPrivilegedCallBudget fits the state of a snapshot whose shard has filled its budgets with the smallest intents and decisions.
	minPrivilegedCallBudget = 128 << 20
	// minBackupResponseBudget fits such a state in its encoding, beside the chunks and log entries of other calls.
	minBackupResponseBudget = 48 << 20
	// maxBackupMessageSize fits a position of every shard.
	maxBackupMessageSize = 1 << 20
	// forwardedResultSize is reserved, if it is free, for the first forwarded attempt
	// of a request that may have large results. A larger result takes a second hop.
	forwardedResultSize = 16 << 10

	// forwardedPoolDivisor is the ratio of the clients' pools to those for forwarded requests.
	forwardedPoolDivisor = 4
	// backupPoolDivisor is the ratio of the clients' budget for calls to that of the role backup.
	backupPoolDivisor = 4

	// memoryTimeout bounds each wait for a budget of a unary or HTTP request without a deadline.
	memoryTimeout = time.Minute
)

// getMessageCharge returns the bytes of budget.Pools.Requests that a message holds
// until its last response. Each response also holds smallResponseCharge until it is sent.
func getMessageCharge(size, requestCount, operationCount int) int64 {
	return int64(messageCopyCount*size + requestOverhead*requestCount + operationOverhead*operationCount)
}

var errNoLeader = errors.New("no leader of the shard is reachable, and the connection has too many requests in progress")

func newMemoryError(cause error) *onelogv1.Error {
	return request.NewRefusalError(request.ReasonNodeMemory, "the node's memory for requests is in use: "+cause.Error())
}

// reservation is the memory for results that the server holds for a request's next attempt.
type reservation struct {
	account *budget.Account
	// size is a result size.
	size int
}

func (r *reservation) releaseResults() {
	size := r.size
	r.size = 0
	r.account.Release(request.GetResultCharge(size))
}

// limitForwarded makes the leader refuse message if its results exceed the
// reservation, or clientLimit unless that is 0.
func (r *reservation) limitForwarded(message *onelogv1.Request, clientLimit uint32) {
	if r.size == 0 && request.MayHaveLargeResults(message) && r.account.TryAcquire(request.GetResultCharge(forwardedResultSize)) {
		r.size = forwardedResultSize
	}
	if message.MaxResultSize = uint32(max(r.size, request.SmallResultSize)); clientLimit != 0 {
		message.MaxResultSize = min(message.MaxResultSize, clientLimit)
	}
}

// acquireBytes waits for size bytes of account.
func acquireBytes(ctx context.Context, account *budget.Account, size int64) error {
	if account.TryAcquire(size) {
		return nil
	}
	ctx, cancel := clock.WithDefaultTimeout(ctx, memoryTimeout)
	defer cancel()
	return account.Acquire(ctx, size)
}
