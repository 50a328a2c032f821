package api_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	healthv1 "google.golang.org/grpc/health/grpc_health_v1"
	reflectionv1 "google.golang.org/grpc/reflection/grpc_reflection_v1"
	"google.golang.org/grpc/status"

	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/rpc"
	"github.com/dorellpay/onelog/internal/testkit/devtest"
	"github.com/dorellpay/onelog/internal/testkit/servertest"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// sessionLifetime is the longest that the Go client uses.
const sessionLifetime = 55 * time.Minute

func newIdempotency(key string) *onelogv1.Idempotency {
	return &onelogv1.Idempotency{Key: []byte(key)}
}

// newOutcomeCheck returns a function that takes both results of a unary call.
func newOutcomeCheck(t *testing.T, expected onelogv1.Outcome) func(*onelogv1.Response, error) []*onelogv1.Result {
	return func(response *onelogv1.Response, err error) []*onelogv1.Result {
		t.Helper()
		require.NoError(t, err)
		require.Equal(t, expected, response.Outcome)
		return response.Results
	}
}

func newRefusalCheck(t *testing.T, expected codes.Code, message string) func(*onelogv1.Response, error) {
	return func(_ *onelogv1.Response, err error) {
		t.Helper()
		require.Equal(t, expected, status.Code(err), err)
		require.ErrorContains(t, err, message)
		require.Equal(t, request.NotApplied, status.Convert(err).Details()[0].(*onelogv1.Response).Outcome)
	}
}

func TestGRPC(t *testing.T) {
	for index, address := range startCluster(t).GetEndpoints() {
		// A generated client with the library's defaults, as in another language.
		plain, err := grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials()))
		require.NoError(t, err)
		t.Cleanup(func() { plain.Close() })
		connection := devtest.RetryingConnection{ClientConnInterface: plain}
		// Keys of one partition key reach its leader, followers and the other node.
		prefix := fmt.Sprintf("{grpc}%d/", index)
		t.Run("UnaryCalls", func(t *testing.T) { testUnaryCalls(t, onelogv1.NewKVClient(connection), prefix) })
		t.Run("WritesWithoutIdentity", func(t *testing.T) { testWritesWithoutIdentity(t, connection, "{grpc}anonymous/"+prefix) })
		t.Run("StandardServices", func(t *testing.T) { testStandardServices(t, connection) })
		if index == 0 {
			t.Run("BadInput", func(t *testing.T) { testBadUnaryInput(t, onelogv1.NewKVClient(connection)) })
		}
	}
}

func testUnaryCalls(t *testing.T, stub onelogv1.KVClient, prefix string) {
	ctx, key, counter := devtest.NewContext(t), []byte(prefix+"key"), []byte(prefix+"counter")
	requireApplied, requireFailed := newOutcomeCheck(t, request.Applied), newOutcomeCheck(t, request.ConditionFailed)
	require.Zero(t, requireApplied(stub.Get(ctx, &onelogv1.GetRequest{Key: key}))[0].Version)
	version := requireApplied(stub.Put(ctx, &onelogv1.PutRequest{Key: key, Value: []byte("a")}))[0].Version

	current := requireFailed(stub.CompareAndSet(ctx, &onelogv1.CompareAndSetRequest{
		Key: key, Expected: &onelogv1.CompareAndSetRequest_ExpectedValue{}, Idempotency: newIdempotency(prefix + "1"),
	}))[0]
	require.Equal(t, version, current.Version)
	require.Equal(t, "a", string(current.Value))
	requireApplied(stub.CompareAndSet(ctx, &onelogv1.CompareAndSetRequest{
		Key: key, Value: []byte("b"), Expected: &onelogv1.CompareAndSetRequest_ExpectedVersion{ExpectedVersion: version}, Idempotency: newIdempotency(prefix + "2"),
	}))

	routing, err := stub.GetRouting(ctx, &onelogv1.GetRoutingRequest{})
	require.NoError(t, err)
	session := &onelogv1.Session{ClientId: version, Sequence: 1, ExpiresAtMs: routing.ClusterTimeMs + uint64(sessionLifetime.Milliseconds())}
	for range 2 {
		require.EqualValues(t, 7, requireApplied(stub.Increment(ctx, &onelogv1.IncrementRequest{Key: counter, Delta: 7, Session: session}))[0].Counter)
	}
	session.Sequence, session.ExpiresAtMs = 2, 1
	_, err = stub.Increment(ctx, &onelogv1.IncrementRequest{Key: counter, Delta: 7, Session: session})
	require.Equal(t, codes.Unknown, status.Code(err), err)

	results := requireApplied(stub.Transact(ctx, &onelogv1.TransactRequest{Idempotency: newIdempotency(prefix + "3"), Operations: []*onelogv1.Operation{
		{Type: request.Increment, Key: counter, Delta: 1}, {Type: request.Get, Key: counter}, {Type: request.Get, Key: key},
	}}))
	require.Equal(t, []string{"8", "b"}, []string{string(results[1].Value), string(results[2].Value)})
	requireApplied(stub.Delete(ctx, &onelogv1.DeleteRequest{Key: key}))
	results = requireApplied(stub.Scan(ctx, &onelogv1.ScanRequest{Prefix: []byte(prefix)}))
	require.Len(t, results, 1)
	require.Equal(t, counter, results[0].Key)
}

// Each key gets one write without identity, so a late duplicate changes nothing.
func testWritesWithoutIdentity(t *testing.T, connection devtest.RetryingConnection, prefix string) {
	ctx, written, deleted := devtest.NewContext(t), []byte(prefix+"written"), []byte(prefix+"deleted")
	stub, plain := onelogv1.NewKVClient(connection), onelogv1.NewKVClient(connection.ClientConnInterface)
	requireApplied := newOutcomeCheck(t, request.Applied)
	requireApplied(stub.Put(ctx, &onelogv1.PutRequest{Key: deleted}))
	requireApplied(repeatCall(t, func() (*onelogv1.Response, error) {
		return plain.Put(ctx, &onelogv1.PutRequest{Key: written, Value: []byte("a")})
	}))
	requireApplied(repeatCall(t, func() (*onelogv1.Response, error) { return plain.Delete(ctx, &onelogv1.DeleteRequest{Key: deleted}) }))
	require.Equal(t, "a", string(requireApplied(stub.Get(ctx, &onelogv1.GetRequest{Key: written}))[0].Value))
	require.Zero(t, requireApplied(stub.Get(ctx, &onelogv1.GetRequest{Key: deleted}))[0].Version)
}

// repeatCall returns the first result of call that is not a transient error.
func repeatCall[Result any](t *testing.T, call func() (Result, error)) (result Result, err error) {
	t.Helper()
	devtest.WaitUntil(t, "a final result", func() bool {
		result, err = call()
		return !devtest.IsTransientError(err)
	})
	return result, err
}

func testBadUnaryInput(t *testing.T, stub onelogv1.KVClient) {
	ctx, key := devtest.NewContext(t), []byte("bad")
	version := newOutcomeCheck(t, request.Applied)(stub.Put(ctx, &onelogv1.PutRequest{Key: key, Value: []byte("text"), Idempotency: newIdempotency("1")}))[0].Version

	newRefusalCheck(t, codes.InvalidArgument, "1025, which exceeds the limit of 1024")(stub.Get(ctx, &onelogv1.GetRequest{Key: make([]byte, 1025)}))
	newRefusalCheck(t, codes.InvalidArgument, "1048577, which exceeds")(stub.Put(ctx, &onelogv1.PutRequest{Key: key, Value: make([]byte, 1<<20+1)}))
	newRefusalCheck(t, codes.InvalidArgument, "add an idempotency key")(stub.Increment(ctx, &onelogv1.IncrementRequest{Key: key, Delta: 1}))
	newRefusalCheck(t, codes.InvalidArgument, "expected_value or expected_version")(stub.CompareAndSet(ctx, &onelogv1.CompareAndSetRequest{Key: key}))
	newRefusalCheck(t, codes.FailedPrecondition, "integer")(stub.Increment(ctx, &onelogv1.IncrementRequest{Key: key, Delta: 1, Idempotency: newIdempotency("2")}))
	newRefusalCheck(t, codes.AlreadyExists, "idempotency key")(stub.Delete(ctx, &onelogv1.DeleteRequest{Key: key, Idempotency: newIdempotency("1")}))

	_, err := stub.Put(ctx, &onelogv1.PutRequest{Key: key, Value: make([]byte, rpc.MaxMessageSize)})
	require.Equal(t, codes.ResourceExhausted, status.Code(err))
	require.ErrorContains(t, err, fmt.Sprint(rpc.MaxMessageSize))
	require.Equal(t, version, newOutcomeCheck(t, request.Applied)(stub.Get(ctx, &onelogv1.GetRequest{Key: key}))[0].Version)
}

// TestHealth_FollowsReadiness checks the first replies.
func testStandardServices(t *testing.T, connection grpc.ClientConnInterface) {
	stub := healthv1.NewHealthClient(connection)
	devtest.WaitUntil(t, "the status SERVING", func() bool {
		health, err := stub.Check(devtest.NewContext(t), &healthv1.HealthCheckRequest{})
		require.NoError(t, err)
		return health.Status == healthv1.HealthCheckResponse_SERVING
	})
	watch, err := stub.Watch(devtest.NewContext(t), &healthv1.HealthCheckRequest{Service: "onelog.v1.KV"})
	require.NoError(t, err)
	for health := new(healthv1.HealthCheckResponse); health.Status != healthv1.HealthCheckResponse_SERVING; {
		health, err = watch.Recv()
		require.NoError(t, err)
	}

	stream, err := reflectionv1.NewServerReflectionClient(connection).ServerReflectionInfo(devtest.NewContext(t))
	require.NoError(t, err)
	require.NoError(t, stream.Send(&reflectionv1.ServerReflectionRequest{
		MessageRequest: &reflectionv1.ServerReflectionRequest_FileContainingSymbol{FileContainingSymbol: "onelog.v1.KV"},
	}))
	reply, err := stream.Recv()
	require.NoError(t, err)
	require.NotEmpty(t, reply.GetFileDescriptorResponse().GetFileDescriptorProto())
}

func TestHealth_FollowsReadiness(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := servertest.StartCluster(t)
		connection, err := rpc.Dialer{Network: c.Network}.Dial(servertest.GetAddress(1))
		require.NoError(t, err)
		defer connection.Close()
		stub, n := healthv1.NewHealthClient(connection), devtest.HTTPClient{Client: c.NewHTTPClient(), BaseURL: "http://node1"}
		watch, err := stub.Watch(t.Context(), &healthv1.HealthCheckRequest{Service: "onelog.v1.KV"})
		require.NoError(t, err)
		for _, test := range []struct {
			clockError int64
			health     healthv1.HealthCheckResponse_ServingStatus
			httpStatus int
		}{{0, healthv1.HealthCheckResponse_SERVING, 200}, {1, healthv1.HealthCheckResponse_NOT_SERVING, 503}, {0, healthv1.HealthCheckResponse_SERVING, 200}} {
			c.Nodes[1].ClockError.Store(test.clockError)
			checked, err := stub.Check(t.Context(), &healthv1.HealthCheckRequest{})
			require.NoError(t, err)
			require.Equal(t, test.health, checked.Status)
			watched, err := watch.Recv()
			require.NoError(t, err)
			require.Equal(t, test.health, watched.Status)
			reply, err := n.SendOnce(t.Context(), "GET", "/readyz", nil)
			require.NoError(t, err)
			require.Equal(t, test.httpStatus, reply.Status)
		}
	})
}
