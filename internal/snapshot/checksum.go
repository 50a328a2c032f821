package snapshot

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/dorellpay/onelog/internal/wire"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// checksummedMessage is a generated message without map fields, whose order protobuf leaves undefined.
type checksummedMessage interface {
	ProtoReflect() protoreflect.Message
	MarshalVT() ([]byte, error)
}

// encodeCanonically returns the encoding that checksums cover: the protobuf wire format, with the fields of
// each message in ascending order of their numbers, and the elements of a repeated field in their own order.
//
// A marshaler may write fields in any order, and puts those that its release lacks last. This encoding is the same
// in a release that has added or removed a field. Formats 1 to 4 happened to write this order, so their checksums hold.
func encodeCanonically(message checksummedMessage) ([]byte, error) {
	encoded, err := message.MarshalVT()
	if err != nil {
		return nil, err
	}
	return sortFields(encoded, message.ProtoReflect().Descriptor())
}

func sortFields(encoded []byte, descriptor protoreflect.MessageDescriptor) ([]byte, error) {
	type field struct {
		number  protowire.Number
		encoded []byte
	}
	var fields []field
	sorted := make([]byte, 0, len(encoded))
	for len(encoded) > 0 {
		number, wireType, size := protowire.ConsumeField(encoded)
		if size < 0 {
			return nil, fmt.Errorf("decode a field of %s: %w", descriptor.Name(), protowire.ParseError(size))
		}
		next := field{number, encoded[:size]}
		if known := descriptor.Fields().ByNumber(number); known != nil && known.Message() != nil && wireType == protowire.BytesType {
			_, _, tagSize := protowire.ConsumeTag(encoded)
			nested, _ := protowire.ConsumeBytes(encoded[tagSize:])
			nested, err := sortFields(nested, known.Message())
			if err != nil {
				return nil, err
			}
			next.encoded = protowire.AppendBytes(protowire.AppendTag(nil, number, wireType), nested)
		}
		fields, encoded = append(fields, next), encoded[size:]
	}
	slices.SortStableFunc(fields, func(a, b field) int { return cmp.Compare(a.number, b.number) })
	for _, next := range fields {
		sorted = append(sorted, next.encoded...)
	}
	return sorted, nil
}

// updateChecksum adds the content of chunk to digest and returns the sum.
func updateChecksum(digest *xxhash.Digest, chunk *nodev1.SnapshotChunk) (uint64, error) {
	state, err := encodeCanonically(chunk.State)
	if err != nil {
		return 0, err
	}
	header := binary.AppendUvarint(wire.AppendBytes(nil, state), uint64(len(chunk.Records)))
	_, _ = digest.Write(fmt.Appendf(header, "%t", chunk.Last))
	_, _ = digest.Write(chunk.Records)
	return digest.Sum64(), nil
}

// ComputePageChecksum returns the value of page.Checksum.
func ComputePageChecksum(page *nodev1.RepairPage) (uint64, error) {
	data, err := encodeCanonically(&nodev1.RepairPage{State: page.State, Entries: page.Entries, Gaps: page.Gaps, IsLast: page.IsLast})
	return xxhash.Sum64(data), err
}

// selectReplicatedState returns a copy of state with only the fields that the log determines. It lists them, so that
// a field which a release has removed is ignored on the replicas that still store it.
//
// The other fields differ between equal replicas, because each depends on where a replica's own record of it began:
// with a snapshot, or with the first start of a release that has the field.
func selectReplicatedState(state *nodev1.AppliedState) *nodev1.AppliedState {
	return &nodev1.AppliedState{
		Index: state.Index, Term: state.Term, Membership: state.Membership, Erased: state.Erased,
		ShardTimeMs: state.ShardTimeMs, RetentionLagMs: state.RetentionLagMs, Rewinds: state.Rewinds,
		LastVersion: state.LastVersion, Sessions: state.Sessions, ImportFence: state.ImportFence, GraceBounds: state.GraceBounds,
		Intents: state.Intents, Decisions: state.Decisions, TimerPrefix: state.TimerPrefix,
		Erasures: state.Erasures, ErasureKeys: state.ErasureKeys, ErasureEndMs: state.ErasureEndMs, Suspension: state.Suspension,
		ForeignResultCount: state.ForeignResultCount, ForeignResultEndMs: state.ForeignResultEndMs,
	}
}
