package main

import (
	_ "unsafe" // required by go:linkname

	"github.com/lni/dragonboat/v4/config"
	_ "github.com/lni/dragonboat/v4/plugin/tan" // links the function below
	"github.com/lni/dragonboat/v4/raftio"
)

// createMultiplexedTan is tan's shared-log mode, which this version does not export.
//
//go:linkname createMultiplexedTan github.com/lni/dragonboat/v4/internal/tan.multiplexLogFactory.Create
func createMultiplexedTan(config.NodeHostConfig, config.LogDBCallback, []string, []string) (raftio.ILogDB, error)

type multiplexedTanFactory struct{}

func (multiplexedTanFactory) Name() string { return "Tan" }

func (multiplexedTanFactory) Create(hostConfig config.NodeHostConfig, callback config.LogDBCallback, directories, walDirectories []string) (raftio.ILogDB, error) {
	return createMultiplexedTan(hostConfig, callback, directories, walDirectories)
}
