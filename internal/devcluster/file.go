package devcluster

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
)

// Node describes one server process. It is an element of the cluster file.
type Node struct {
	ID uint32 `json:"id"`
	// PID is that of the latest start.
	PID           int    `json:"pid"`
	ClientAddress string `json:"client_address"`
	HTTPAddress   string `json:"http_address"`
	PeerAddress   string `json:"peer_address"`
	Zone          string `json:"zone"`
	DataDirectory string `json:"data_dir"`
	// LogFile is outside DataDirectory, so it survives the loss of the data.
	LogFile string `json:"log_file"`
	// Command restarts the node. The cluster file adds --cluster-id to it.
	Command []string `json:"command"`
}

// ReadLogTail returns up to maxBytes from the end of the node's log, or the
// reason why it is unreadable.
func (n Node) ReadLogTail(maxBytes int64) string {
	file, err := os.Open(n.LogFile)
	if err != nil {
		return err.Error()
	}
	defer file.Close()
	size, seekErr := file.Seek(0, io.SeekEnd)
	tail, readErr := io.ReadAll(io.NewSectionReader(file, max(0, size-maxBytes), maxBytes))
	if err := errors.Join(seekErr, readErr); err != nil {
		return err.Error()
	}
	return string(tail)
}

type clusterFile struct {
	ClusterID uint64 `json:"cluster_id,string"`
	Nodes     []Node `json:"nodes"`
}

// GetFilePath returns the path of the cluster file, cluster.json.
func (c *Cluster) GetFilePath() string {
	return filepath.Join(c.options.DataDirectory, "cluster.json")
}

// ReadFile returns the nodes of a cluster file.
func ReadFile(path string) ([]Node, error) {
	var file clusterFile
	if err := readJSON(path, &file); err != nil {
		return nil, err
	}
	if len(file.Nodes) == 0 {
		return nil, fmt.Errorf("cluster file %s lists no nodes", path)
	}
	return file.Nodes, nil
}

// updateFile requires c.mutex.
func (c *Cluster) updateFile() error {
	if !c.published {
		return nil
	}
	nodes := c.copyNodes()
	for index, m := range c.members {
		if m.clusterID != 0 {
			nodes[index].Command = slices.Concat(m.Command, []string{"--cluster-id", m.clusterID.String()})
		}
	}
	return writeJSON(c.GetFilePath(), clusterFile{ClusterID: c.shape.ClusterID, Nodes: nodes})
}

func readJSON[T Shape | clusterFile](path string, value *T) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(data, value); err != nil {
		return fmt.Errorf("parse %s: %w", path, err)
	}
	return nil
}

// writeJSON replaces path atomically.
func writeJSON[T Shape | clusterFile](path string, value T) error {
	file, err := os.Create(path + ".tmp")
	if err != nil {
		return err
	}
	encoder := json.NewEncoder(file)
	encoder.SetIndent("", "  ")
	if err := errors.Join(encoder.Encode(value), file.Sync(), file.Close()); err != nil {
		return err
	}
	return os.Rename(file.Name(), path)
}
