package rpc

import (
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// The sizes of generated Go types, in bytes.
const (
	messageHeaderSize = 48
	// maxFieldSize is that of a slice.
	maxFieldSize  = 24
	maxScalarSize = 8
)

// EstimateDecodedSize returns the memory that Decode would keep in addition to encoded, which bytes and strings
// alias or replace. It allocates nothing. descriptor must not be recursive.
func EstimateDecodedSize(encoded []byte, descriptor protoreflect.MessageDescriptor) (int64, error) {
	fields := descriptor.Fields()
	size := int64(messageHeaderSize + maxFieldSize*fields.Len())
	for len(encoded) > 0 {
		number, wireType, fieldSize := protowire.ConsumeField(encoded)
		if fieldSize < 0 {
			return 0, protowire.ParseError(fieldSize)
		}
		var content []byte
		if wireType == protowire.BytesType {
			_, _, tagSize := protowire.ConsumeTag(encoded)
			content, _ = protowire.ConsumeBytes(encoded[tagSize:])
		}
		encoded = encoded[fieldSize:]
		switch field := fields.ByNumber(number); {
		case field == nil:
			size += int64(fieldSize)
		case field.Message() != nil:
			nestedSize, err := EstimateDecodedSize(content, field.Message())
			if err != nil {
				return 0, err
			}
			size += maxScalarSize + nestedSize
		case field.Kind() == protoreflect.BytesKind, field.Kind() == protoreflect.StringKind:
			size += maxFieldSize
		case field.IsList():
			size += int64(maxScalarSize * max(len(content), 1))
		}
	}
	return size, nil
}
