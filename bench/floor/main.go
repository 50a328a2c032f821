//go:build linux

// Command floor measures the lowest latency at which the given machines commit a
// write on three of five disks. It shares no code with the server, so that a
// regression in the server cannot move the baseline. See bench/README.md.
package main

import (
	"errors"
	"fmt"
	"net"
	"os"
	"time"
)

const (
	groupSize  = 5
	quorumSize = 3
	// recordSize matches the log payload of one write of the payments workload.
	// A record starts with its request ID and its key, of 8 bytes each.
	recordSize = 160
	// replySize holds the request ID and the key's counter.
	replySize = 16

	dialTimeout  = time.Minute
	dialInterval = 50 * time.Millisecond
)

func main() {
	err := errors.New("usage: floor node|load [flags]")
	if len(os.Args) > 1 {
		switch os.Args[1] {
		case "node":
			err = runNode(os.Args[2:])
		case "load":
			err = runLoad(os.Args[2:])
		}
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "floor:", err)
		os.Exit(1)
	}
}

// dialWithRetry waits for a node to listen, which it does after it has filled its log.
func dialWithRetry(address string) (*net.TCPConn, error) {
	tcpAddress, err := net.ResolveTCPAddr("tcp", address)
	if err != nil {
		return nil, err
	}
	for deadline := time.Now().Add(dialTimeout); ; time.Sleep(dialInterval) {
		if connection, err := net.DialTCP("tcp", nil, tcpAddress); err == nil || time.Now().After(deadline) {
			return connection, err
		}
	}
}
