package eventloop

import (
	"runtime"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/dorellpay/onelog/internal/network"
)

// refuseIOSetup makes io_setup fail with EPERM on the test's thread, which ends with the test.
func refuseIOSetup(t *testing.T) {
	runtime.LockOSThread()
	filters := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS},
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: unix.SYS_IO_SETUP, Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ERRNO | uint32(unix.EPERM)},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ALLOW},
	}
	program := unix.SockFprog{Len: uint16(len(filters)), Filter: &filters[0]}
	require.NoError(t, unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0))
	if _, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, 0, uintptr(unsafe.Pointer(&program))); errno != 0 {
		t.Skipf("the system refuses a seccomp filter: %v", errno)
	}
}

func TestLoop_ReportsARefusedIOSetupOnce(t *testing.T) {
	listener, err := network.TCP{}.Listen(t.Context(), "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	refuseIOSetup(t)
	loop := New()
	defer loop.Close()
	var refusals []error
	loop.OnWriteRefusal = func(err error) { refusals = append(refusals, err) }
	for range 2 {
		connection, err := network.TCP{}.Dial(t.Context(), listener.Addr().String())
		require.NoError(t, err)
		_, err = loop.Attach(connection)
		require.NoError(t, err)
	}
	require.Len(t, refusals, 1)
	require.ErrorIs(t, refusals[0], unix.EPERM)
	require.False(t, loop.CanWrite())
}
