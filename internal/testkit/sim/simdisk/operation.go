package simdisk

// Kind is the type of a file system operation.
type Kind string

// The kinds of operation that a hook observes.
const (
	KindOpen          Kind = "open" // Open, OpenDir and OpenDirect
	KindRead          Kind = "read"
	KindList          Kind = "list"
	KindStat          Kind = "stat"   // Stat and GetDiskUsage
	KindCreate        Kind = "create" // Create and OpenReadWrite
	KindWrite         Kind = "write"
	KindPreallocate   Kind = "preallocate"
	KindTruncate      Kind = "truncate"
	KindSync          Kind = "sync" // Sync and SyncData of a regular file
	KindSyncDirectory Kind = "sync-directory"
	KindMakeDirectory Kind = "make-directory"
	KindLink          Kind = "link"
	KindRename        Kind = "rename"
	KindRemove        Kind = "remove" // once for each entry that RemoveAll removes
	KindLock          Kind = "lock"
)

// IsMutation reports whether the operation can change the result of a crash.
func (k Kind) IsMutation() bool {
	return k != KindOpen && k != KindRead && k != KindList && k != KindStat
}

// Operation describes a call that is about to run.
type Operation struct {
	Kind Kind
	// Path is the name that the caller used: the name at open for a file
	// operation, and the new name for a link or rename.
	Path string
}
