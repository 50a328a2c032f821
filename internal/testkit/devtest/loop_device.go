package devtest

import (
	"bufio"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// loopScript keeps a new file system mounted until its input ends, so no mount outlives a killed test.
const loopScript = `truncate -s 256M "$1.image" && mkfs.ext4 -q "$1.image" && mkdir "$1" && mount -o loop "$1.image" "$1" && echo mounted && read -r`

// LoopDevice is a file system in a mount namespace of its own. A change of its image bypasses the page cache of its files.
type LoopDevice struct{ ImagePath, MountPath string }

// MountLoopDevice returns an empty ext4 file system of 256 MiB. It skips the test without root.
func MountLoopDevice(t *testing.T) LoopDevice {
	mountPoint := filepath.Join(t.TempDir(), "disk")
	script := exec.Command("unshare", "--mount", "bash", "-c", loopScript, "loop", mountPoint)
	script.Stderr = os.Stderr
	input, err := script.StdinPipe()
	require.NoError(t, err)
	output, err := script.StdoutPipe()
	require.NoError(t, err)
	if err = script.Start(); err == nil {
		t.Cleanup(func() { _, _ = input.Close(), script.Wait() })
		_, err = bufio.NewReader(output).ReadString('\n')
	}
	if err != nil {
		t.Skipf("cannot mount a loop device, which needs root: %v", err)
	}
	return LoopDevice{mountPoint + ".image", fmt.Sprintf("/proc/%d/root%s", script.Process.Pid, mountPoint)}
}
