// Package prefetch asks the CPU to load memory into its cache, without waiting for it.
//
// Consecutive entries belong to different shards, and consecutive records to different parts of a memtable, so nearly
// every access misses the cache. Code that has a batch therefore first names the memory of all its elements, one
// level of pointers at a time, so that those loads overlap. No call has any other effect, and a nil pointer is allowed.
package prefetch

import "unsafe"

// maxSize bounds the bytes of one call. The CPU follows a longer sequential access by itself.
const maxSize = 1024

// LoadValue prefetches *pointer.
func LoadValue[T any](pointer *T) {
	if pointer != nil {
		loadRange(unsafe.Pointer(pointer), min(unsafe.Sizeof(*pointer), maxSize))
	}
}

// LoadSlice prefetches the first elements.
func LoadSlice[T any](elements []T) {
	if len(elements) > 0 {
		loadRange(unsafe.Pointer(&elements[0]), min(uintptr(len(elements))*unsafe.Sizeof(elements[0]), maxSize))
	}
}

// LoadEnd prefetches the last element, and the one that append would write.
func LoadEnd[T any](elements []T) {
	LoadSlice(elements[max(len(elements)-1, 0):min(len(elements)+1, cap(elements))])
}

// LoadAhead serves a loop that is at remaining[0]. It calls load for an element with each depth below depthCount, one in each of
// the iterations before the element's own. A call prefetches what is depth pointers away, and reads only what earlier depths have named.
func LoadAhead[T any](remaining []T, depthCount int, load func(element T, depth int)) {
	for depth := range depthCount {
		if distance := depthCount - depth; distance < len(remaining) {
			load(remaining[distance], depth)
		}
	}
}
