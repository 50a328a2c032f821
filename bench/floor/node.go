//go:build linux

package main

import (
	"errors"
	"fmt"
	"io"
	"net"
	"syscall"

	"github.com/spf13/pflag"
	"golang.org/x/sys/unix"
)

func runNode(arguments []string) error {
	flags := pflag.NewFlagSet("node", pflag.ExitOnError)
	addresses := flags.StringSlice("group", nil, "HOST:PORT of the five nodes of the group")
	nodeIndex := flags.Int("index", 0, "index of this node in --group; the node listens on that address")
	logPath := flags.String("log", "", "log file to create, on a real disk")
	windowSize := flags.Int("window", 2, "uncommitted batches per stream")
	if err := flags.Parse(arguments); err != nil {
		return err
	}
	if len(*addresses) != groupSize || *nodeIndex < 0 || *nodeIndex >= groupSize || *windowSize < 1 {
		return fmt.Errorf("--group has %d addresses, --index is %d and --window is %d, expected %d, 0 to %d, and at least 1",
			len(*addresses), *nodeIndex, *windowSize, groupSize, groupSize-1)
	}
	r := newReplica(*nodeIndex, *windowSize)
	log, err := openLog(*logPath)
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", (*addresses)[*nodeIndex])
	if err != nil {
		return err
	}
	listenerFD, err := detachDescriptor(listener.(*net.TCPListener))
	if err != nil {
		return err
	}
	loop, err := newEventLoop(r, log, listenerFD)
	if err != nil {
		return err
	}
	// Of two nodes, the one with the higher index dials.
	for peerIndex, address := range (*addresses)[:*nodeIndex] {
		connection, err := dialWithRetry(address)
		if err != nil {
			return err
		}
		peer := &link{peerIndex: peerIndex}
		if peer.fd, err = detachDescriptor(connection); err != nil {
			return err
		}
		if err := loop.addLink(peer); err != nil {
			return err
		}
		r.peers[peerIndex] = peer
		r.sendFrame(peer, frame{kind: kindHello, index: uint64(*nodeIndex)})
	}
	return loop.serveEvents()
}

type socket interface {
	syscall.Conn
	io.Closer
}

// detachDescriptor closes source, and returns a nonblocking duplicate that the Go runtime does not poll.
func detachDescriptor(source socket) (fd int, err error) {
	defer source.Close()
	raw, err := source.SyscallConn()
	if err != nil {
		return 0, err
	}
	controlErr := raw.Control(func(original uintptr) { fd, err = unix.Dup(int(original)) })
	return fd, errors.Join(controlErr, err)
}
