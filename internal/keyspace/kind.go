package keyspace

// Kind separates the record types within a slot.
type Kind byte

// The record kinds. KindState sorts first, and occurs only in a shard's first slot.
const (
	KindState Kind = iota
	KindData
	KindIdempotency
	// KindSession has the large responses of sessions, and the progress of imports.
	KindSession
	// KindTimer orders the extended records of a shard by deadline, in its first slot. It needs format version 5.
	KindTimer

	// KindRun starts the keys under which the engine keeps the records that expire, in a shard's last slot. No record has it.
	KindRun Kind = 0xFE
	// kindLimit ends a slot. It is no kind, so a new kind changes no Span.
	kindLimit Kind = 0xFF
)

// kindTraits is all that the packages which store and copy records know about a kind.
type kindTraits struct {
	name              string
	isUserData        bool
	usesRetentionTime bool
	isCached          bool
	isExported        bool
}

// kinds has a row for every byte, so that the kind of a damaged key is unknown rather than out of range.
var kinds = [256]kindTraits{
	KindState:       {name: "state"},
	KindData:        {name: "data", isUserData: true, isCached: true, isExported: true},
	KindIdempotency: {name: "idempotency", usesRetentionTime: true, isExported: true},
	KindSession:     {name: "session"},
	KindTimer:       {name: "timer"},
}

// GetKind returns the kind of an engine key.
func GetKind(key []byte) Kind { return Kind(key[PrefixSize-1]) }

// IsKnown reports whether this release defines k.
func (k Kind) IsKnown() bool { return kinds[k].name != "" }

func (k Kind) String() string {
	if !k.IsKnown() {
		return "unknown"
	}
	return kinds[k].name
}

// IsUserData reports whether clients read records of k. Their versions come from the shard's version counter.
func (k Kind) IsUserData() bool { return kinds[k].isUserData }

// UsesRetentionTime reports whether Record.ExpiresAt is a retention time rather than a deadline time.
func (k Kind) UsesRetentionTime() bool { return kinds[k].usesRetentionTime }

// IsCached reports whether the record cache holds records of k.
func (k Kind) IsCached() bool { return kinds[k].isCached }

// IsExported reports whether an export has records of k. The others belong to one cluster, or follow from exported ones.
func (k Kind) IsExported() bool { return kinds[k].isExported }
