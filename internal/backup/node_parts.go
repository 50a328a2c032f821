package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/retry"
	"github.com/dorellpay/onelog/internal/snapshot"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// errRefused means that a node does not use a location, so the command transfers the data.
var errRefused = errors.New("does not use the location")

type progressStream interface {
	Recv() (*nodev1.ArchiveProgress, error)
}

// callArchive passes the messages of one call to the node at address to handle. A refusal is permanent, and wraps errRefused.
func callArchive(ctx context.Context, connections *cluster.Connections, address string,
	open func(context.Context, nodev1.ArchiveClient) (progressStream, error), handle func(*nodev1.ArchiveProgress),
) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timeout := cluster.LimitAttemptTimeout(ctx, stallTimeout)
	timer := time.AfterFunc(timeout, func() { cancel(snapshot.ErrStalled) })
	defer timer.Stop()
	stream, err := open(ctx, nodev1.NewArchiveClient(connections.GetConnection(address)))
	for err == nil {
		var message *nodev1.ArchiveProgress
		if message, err = stream.Recv(); message.GetRefusal() != "" {
			return retry.MarkPermanent(fmt.Errorf("the node at %s %w: %s", address, errRefused, message.Refusal))
		} else if err == nil {
			timer.Reset(timeout)
			handle(message)
		}
	}
	switch {
	case errors.Is(err, io.EOF):
		return nil
	case status.Code(err) == codes.Unimplemented:
		return retry.MarkPermanent(fmt.Errorf("the node at %s %w: it runs an earlier release", address, errRefused))
	case errors.Is(err, snapshot.ErrBusy):
		err = retry.MarkWaiting(err)
	}
	return fmt.Errorf("node at %s: %w", address, err)
}

func (d Directory) reportRefusal(refusal error) {
	d.getLogger().Info("the data passes through this process", "reason", refusal.Error())
}
