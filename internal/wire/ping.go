package wire

// The messages by which nodes compare their latencies. They
// belong to no shard, and each has a frame to itself.
const (
	// KindPing has the sender's monotonic time as Index, and its latency report as Context.
	KindPing MessageKind = 124 + iota
	// KindPong repeats the Index of a KindPing.
	KindPong
)

// IsPingOrPong reports whether a frame's messages start with one of the two.
func IsPingOrPong(messages []byte) bool {
	return len(messages) > envelopeSize && MessageKind(messages[envelopeSize]>>1)&^1 == KindPing
}
