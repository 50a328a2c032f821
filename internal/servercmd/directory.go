package servercmd

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/dorellpay/onelog/internal/daemon"
	"github.com/dorellpay/onelog/internal/storage/disk"
)

// pathCheckInterval affects only how soon a node exits: disk.PinnedFS protects the other directory.
const pathCheckInterval = 250 * time.Millisecond

// runDaemon stops the node with an error once the data directory's path leads
// elsewhere, so that its supervisor restarts it on the store that is there now.
func runDaemon(ctx context.Context, config daemon.Config, fs *disk.PinnedFS) error {
	ctx, cancel := context.WithCancel(ctx)
	pathErrors := make(chan error, 1)
	go func() {
		defer cancel()
		pathErrors <- waitForReplacement(ctx, fs)
	}()
	err := daemon.Run(ctx, config)
	cancel()
	return errors.Join(<-pathErrors, err)
}

// waitForReplacement returns nil when ctx ends.
func waitForReplacement(ctx context.Context, fs *disk.PinnedFS) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(pathCheckInterval):
		}
		if err := fs.CheckPaths(); err != nil {
			return fmt.Errorf("data directory: %w; start the node again to use what is there now", err)
		}
	}
}
