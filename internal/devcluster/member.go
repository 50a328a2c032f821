package devcluster

import (
	"fmt"
	"runtime"
	"slices"

	"github.com/pbnjay/memory"
	"google.golang.org/grpc"

	"github.com/dorellpay/onelog/internal/discovery"
	"github.com/dorellpay/onelog/internal/settings"
)

// member is a node across its restarts. Cluster.mutex guards PID, process and clusterID.
type member struct {
	Node
	connection *grpc.ClientConn
	process    *process
	clusterID  settings.ClusterID
}

func (c *Cluster) describeNode(id uint32) Node {
	port := c.shape.BasePort + int(id-1)*portsPerNode
	directory := getNodeDirectory(c.options.DataDirectory, id)
	node := Node{
		ID:            id,
		ClientAddress: formatAddress(port),
		HTTPAddress:   formatAddress(port + 1),
		PeerAddress:   formatAddress(port + 2),
		Zone:          fmt.Sprintf("zone%d", (id-1)%zoneCount+1),
		DataDirectory: directory,
		LogFile:       directory + ".log",
	}
	node.Command = slices.Concat([]string{
		c.options.Binary, "server",
		"--data-dir", node.DataDirectory,
		"--cluster-name", discovery.DevClusterName,
		"--zone", node.Zone,
		"--client-address", node.ClientAddress,
		"--http-address", node.HTTPAddress,
		"--peer-address", node.PeerAddress,
	}, getSizingArguments(c.shape.NodeCount, runtime.GOMAXPROCS(0), memory.TotalMemory()))
	if c.shape.TLS {
		files := GetCertificateFiles(c.options.DataDirectory, "node")
		node.Command = append(node.Command, "--tls-ca", files.CA, "--tls-cert", files.Certificate, "--tls-key", files.Key)
	}
	node.Command = append(node.Command, c.options.ServerArguments...)
	if c.options.GetNodeArguments != nil {
		node.Command = append(node.Command, c.options.GetNodeArguments(node)...)
	}
	return node
}

// addMember starts the node with the next ID and returns a copy of it.
func (c *Cluster) addMember(clusterID uint64) (member, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	added := &member{Node: c.describeNode(uint32(len(c.members) + 1)), clusterID: settings.ClusterID(clusterID)}
	var err error
	if added.connection, err = c.dialer.Dial(added.ClientAddress); err != nil {
		return member{}, err
	}
	if err := c.startMember(added); err != nil {
		added.connection.Close()
		return member{}, err
	}
	c.members = append(c.members, added)
	if len(c.members) > c.shape.NodeCount {
		c.shape.NodeCount = len(c.members)
		if err := writeShape(c.options.DataDirectory, c.shape); err != nil {
			return member{}, err
		}
	}
	return *added, c.updateFile()
}

// startMember requires c.mutex.
func (c *Cluster) startMember(m *member) error {
	// The variable replaces that of the caller's shell, and the previous release, which lacks the flag, ignores it.
	started, err := startProcess(m.Command, m.LogFile, discovery.ClusterIDVariable+"="+m.clusterID.String())
	if err != nil {
		return fmt.Errorf("start node %d: %w", m.ID, err)
	}
	m.process, m.PID = started, started.handle.Pid
	go func() {
		<-started.exited
		if !started.stopRequested.Load() {
			c.options.Logger.Warn("node exited and stays down", "node", m.ID, "cause", started.state, "log", m.LogFile)
		}
	}()
	return nil
}

// findMember returns a copy of a node's current state.
func (c *Cluster) findMember(id uint32) (member, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if id == 0 || int(id) > len(c.members) {
		return member{}, fmt.Errorf("node ID is %d, expected 1 to %d", id, len(c.members))
	}
	return *c.members[id-1], nil
}

func (c *Cluster) controlProcess(id uint32, verb string, action func(*process) error) error {
	found, err := c.findMember(id)
	if err == nil {
		err = action(found.process)
	}
	if err != nil {
		return fmt.Errorf("%s node %d: %w", verb, id, err)
	}
	return nil
}

// Kill sends SIGKILL and waits for the exit. It ignores a stopped node.
func (c *Cluster) Kill(id uint32) error { return c.controlProcess(id, "kill", (*process).killProcess) }

// Terminate sends SIGTERM, waits for the exit, and fails unless the exit status
// is 0. It ignores a stopped node.
func (c *Cluster) Terminate(id uint32) error {
	return c.controlProcess(id, "terminate", (*process).terminateProcess)
}

// Pause sends SIGSTOP, and waits until the node has stopped.
func (c *Cluster) Pause(id uint32) error {
	return c.controlProcess(id, "pause", (*process).pauseProcess)
}

// Resume sends SIGCONT.
func (c *Cluster) Resume(id uint32) error {
	return c.controlProcess(id, "resume", (*process).resumeProcess)
}

// Restart starts a stopped node, or kills and starts a running one. It does not
// wait until the node is ready.
func (c *Cluster) Restart(id uint32) error {
	if err := c.Kill(id); err != nil {
		return err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	restarted := c.members[id-1]
	if restarted.process.isRunning() {
		return fmt.Errorf("restart node %d: restarted concurrently", id)
	}
	if err := c.startMember(restarted); err != nil {
		return err
	}
	return c.updateFile()
}

// IsRunning reports whether the node's process exists. A paused node is running.
func (c *Cluster) IsRunning(id uint32) bool {
	found, err := c.findMember(id)
	return err == nil && found.process.isRunning()
}

// CheckProcesses fails if a node's latest process exited other than through
// Kill or Terminate.
func (c *Cluster) CheckProcesses() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, m := range c.members {
		if err := m.checkProcess(); err != nil {
			return err
		}
	}
	return nil
}

func (m *member) checkProcess() error {
	if m.process.isRunning() || m.process.stopRequested.Load() {
		return nil
	}
	return fmt.Errorf("node %d exited (%s); end of %s:\n%s", m.ID, m.process.state, m.LogFile, m.ReadLogTail(2048))
}
