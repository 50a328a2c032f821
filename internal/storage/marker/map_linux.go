package marker

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Map returns the marker of the node that listens on listenAddress, from a file
// in directory. It stays mapped until the process exits.
//
// The file's name depends on the kernel's boot, the network namespace and the
// address. Only one process at a time can listen there, so a copy of the node
// that runs elsewhere has another marker, and a moved data directory the same.
func Map(directory, listenAddress string) (*Marker, error) {
	kernelBootID, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil {
		return nil, err
	}
	namespace, err := os.Readlink("/proc/self/ns/net")
	if err != nil {
		return nil, err
	}
	digest := sha256.Sum256(fmt.Append(kernelBootID, os.Geteuid(), namespace, listenAddress))
	file, err := os.OpenFile(filepath.Join(directory, fmt.Sprintf("onelog-%x", digest[:16])), os.O_RDWR|os.O_CREATE|unix.O_NOFOLLOW, 0o600)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	const size = unsafe.Sizeof(Marker{})
	var stat unix.Stat_t
	if err := unix.Fstat(int(file.Fd()), &stat); err != nil {
		return nil, fmt.Errorf("stat %s: %w", file.Name(), err)
	} else if int(stat.Uid) != os.Geteuid() {
		return nil, fmt.Errorf("%s belongs to user %d, expected %d", file.Name(), stat.Uid, os.Geteuid())
	}
	// A store into a page that the file system cannot allocate would raise SIGBUS.
	if _, err := file.WriteAt([]byte{0}, int64(size)); err != nil {
		return nil, err
	}
	memory, err := unix.Mmap(int(file.Fd()), 0, int(size), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, fmt.Errorf("map %s: %w", file.Name(), err)
	}
	return (*Marker)(unsafe.Pointer(&memory[0])), nil
}

// GetMonotonicTime returns the clock that package time measures durations with. Its origin lasts as long as a mapped marker.
func GetMonotonicTime() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &now) // fails only for an invalid clock or address
	return time.Duration(now.Nano())
}
