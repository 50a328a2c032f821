package request

import "google.golang.org/protobuf/encoding/protowire"

const (
	listOperationsField  = 1
	responseResultsField = 3
)

// VisitFields visits each occurrence of a length-delimited field, and reports
// whether the message is well formed.
func VisitFields(encoded []byte, field protowire.Number, visit func([]byte)) bool {
	for len(encoded) > 0 {
		number, wireType, size := protowire.ConsumeField(encoded)
		if size < 0 || !number.IsValid() {
			return false
		}
		if number == field && wireType == protowire.BytesType {
			_, _, tagSize := protowire.ConsumeTag(encoded)
			content, _ := protowire.ConsumeBytes(encoded[tagSize:])
			visit(content)
		}
		encoded = encoded[size:]
	}
	return true
}

// countFields precedes the decoding of a repeated field, because an element of 2 bytes takes hundreds in memory.
func countFields(encoded []byte, field protowire.Number) (count int, isWellFormed bool) {
	isWellFormed = VisitFields(encoded, field, func([]byte) { count++ })
	return count, isWellFormed
}
