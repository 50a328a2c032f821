package security

import (
	"bytes"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/dorellpay/onelog/internal/request"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

const targetPrefix, otherPrefix = "{target}/", "{other}/"

// Each principal may do anything under otherPrefix, and has the roles of its name under targetPrefix.
var testPrincipals = map[string]*Principal{
	"none":  {ReadPrefixes: []string{otherPrefix}, WritePrefixes: []string{otherPrefix}, IsBackup: true},
	"read":  {ReadPrefixes: []string{otherPrefix, targetPrefix}, WritePrefixes: []string{otherPrefix}},
	"write": {ReadPrefixes: []string{otherPrefix}, WritePrefixes: []string{otherPrefix, targetPrefix}},
	"both":  {ReadPrefixes: []string{otherPrefix, targetPrefix}, WritePrefixes: []string{otherPrefix, targetPrefix}},
	"all":   {ReadPrefixes: []string{""}, WritePrefixes: []string{""}},
	"admin": {IsAdministrator: true},
}

const readers, writers, updaters, administrators = "admin all both read", "admin all both write", "admin all both", "admin"

var allowedByType = map[onelogv1.OperationType]string{
	request.Get: readers, request.Check: readers, request.Put: writers, request.PutWithOnExpiry: writers, request.Delete: writers,
	request.Append: writers, request.Resolve: writers, request.Increment: updaters, request.Erase: "admin all",
}

var allowedByCondition = map[onelogv1.Condition]string{
	onelogv1.Condition_CONDITION_NONE: writers, onelogv1.Condition_CONDITION_ABSENT: writers, onelogv1.Condition_CONDITION_PRESENT: writers,
	onelogv1.Condition_CONDITION_VERSION: updaters, onelogv1.Condition_CONDITION_VALUE: updaters,
	onelogv1.Condition_CONDITION_VERSION_IN: updaters, onelogv1.Condition_CONDITION_VERSION_NOT_IN: updaters,
}

// listAllowed omits the principals that get only a replay.
func listAllowed(message *onelogv1.Request) string {
	return strings.Join(slices.DeleteFunc(slices.Sorted(maps.Keys(testPrincipals)), func(name string) bool {
		authorized := message.CloneVT()
		return testPrincipals[name].Authorize(authorized) != nil || !authorized.EqualVT(message)
	}), " ")
}

func newRequest(operations ...*onelogv1.Operation) *onelogv1.Request {
	return &onelogv1.Request{Operations: operations}
}

// visitOptions sets each field of options, and of the messages in it, one at a time.
func visitOptions(options protoreflect.Message, visit func(name protoreflect.FullName)) {
	for index := range options.Descriptor().Fields().Len() {
		field := options.Descriptor().Fields().Get(index)
		if options.Has(field) || field.IsList() {
			continue
		}
		if field.Message() != nil {
			visitOptions(options.Mutable(field).Message(), visit)
		} else {
			options.Set(field, protoreflect.ValueOf(map[protoreflect.Kind]any{
				protoreflect.BoolKind: true, protoreflect.BytesKind: []byte("1"), protoreflect.StringKind: "1", protoreflect.EnumKind: protoreflect.EnumNumber(1),
				protoreflect.Uint32Kind: uint32(1), protoreflect.Uint64Kind: uint64(1), protoreflect.Fixed64Kind: uint64(1), protoreflect.Sint64Kind: int64(1),
			}[field.Kind()]))
			visit(field.FullName())
		}
		options.Clear(field)
	}
}

func TestAuthorize_RequiresWhatEachOperationAndOptionStoresAndReveals(t *testing.T) {
	targetKey, otherPut := []byte(targetPrefix+"key"), &onelogv1.Operation{Type: request.Put, Key: []byte(otherPrefix + "key")}
	require.Equal(t, readers, listAllowed(&onelogv1.Request{Scan: &onelogv1.ScanRequest{Prefix: targetKey}}))
	for number := range onelogv1.Condition_name {
		put := &onelogv1.Operation{Type: request.Put, Key: targetKey, Condition: onelogv1.Condition(number)}
		if put.Condition >= onelogv1.Condition_CONDITION_VERSION_IN {
			put.ExpectedVersions = []uint64{1}
		}
		require.Equal(t, allowedByCondition[put.Condition], listAllowed(newRequest(put)), put.Condition)
	}
	for number := int32(1); int(number) <= len(onelogv1.OperationType_name); number++ {
		operation := &onelogv1.Operation{Type: onelogv1.OperationType(number), Key: targetKey}
		allowed, isListed := allowedByType[operation.Type]
		if !isListed {
			allowed = administrators
		}
		hold := proto.CloneOf(otherPut)
		require.Nil(t, request.SetOnExpiry(hold, []*onelogv1.Operation{operation}))
		for _, message := range []*onelogv1.Request{newRequest(operation), newRequest(otherPut, operation), newRequest(operation, otherPut), newRequest(hold)} {
			require.Equal(t, allowed, listAllowed(message), "%v", message)
			checkOption := func(name protoreflect.FullName) {
				expected := allowed
				switch {
				case name.Parent().Name() == "ScanRequest":
					// Validation refuses a scan with operations.
					return
				case name.Parent().Name() == "Imported" && name.Name() != "version_counter":
					expected = administrators
				case name.Name() == "replays_only":
					// Such a request stores nothing.
				case name.Parent().Name() == "Idempotency" && allowed == readers && len(message.Operations) == 2 && message.Operations[0] == operation:
					// The idempotency key is stored in the partition of the first operation.
					expected = updaters
				}
				require.Equal(t, expected, listAllowed(message), "%s in %v", name, message)
			}
			visitOptions(message.ProtoReflect(), checkOption)
			if message.Operations[0] != hold {
				visitOptions(operation.ProtoReflect(), checkOption)
			}
		}
	}
	counter := &onelogv1.Operation{Type: request.Put, Key: targetKey, Imported: &onelogv1.Imported{VersionCounter: request.MinVersionCounter + 1}}
	require.Equal(t, administrators, listAllowed(newRequest(counter)))
}

// Authorization precedes validation, and an empty element of 2 bytes takes hundreds once it is decoded.
func TestAuthorizeAndValidate_DecodeNoListBeyondItsLimit(t *testing.T) {
	key := []byte(otherPrefix)
	for name, operation := range map[string]*onelogv1.Operation{
		"on_expiry": {Type: request.PutWithOnExpiry, Key: key, TtlMs: 1, OnExpiry: bytes.Repeat([]byte{1<<3 | 2, 0}, request.MaxOnExpirySize/2)},
		"stored result": {
			Type: request.Put, Key: []byte("other"), ExpiresAtMs: 1, Imported: &onelogv1.Imported{Version: 1, IdempotencyKey: key},
			Value: bytes.Repeat([]byte{3<<3 | 2, 0}, 10_000),
		},
	} {
		require.Less(t, testing.AllocsPerRun(1, func() {
			testPrincipals["none"].Authorize(newRequest(operation))
			_, failure := request.Validate(newRequest(operation))
			require.NotNil(t, failure)
		}), 100.0, name)
	}
	require.Nil(t, testPrincipals["none"].Authorize(&onelogv1.Request{Idempotency: &onelogv1.Idempotency{}}))
}
