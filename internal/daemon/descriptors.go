package daemon

import (
	"fmt"

	"github.com/dorellpay/onelog/internal/network"
)

// minOpenFileLimit leaves 32 descriptors for the log, the files that are being written and the outgoing connections.
const minOpenFileLimit = 256

// divideDescriptors gives half of OpenFileLimit to clients, a quarter to tables
// and an eighth to the peer port. The rest is for the log, for files that are
// being written and for outgoing connections.
func (c *Config) divideDescriptors() error {
	switch {
	case c.OpenFileLimit == 0:
		return nil
	case c.OpenFileLimit < minOpenFileLimit:
		return fmt.Errorf("the limit of open files is %d, the minimum is %d: raise it with ulimit -n or LimitNOFILE", c.OpenFileLimit, minOpenFileLimit)
	}
	c.Node.MaxOpenTableCount = c.OpenFileLimit / 4
	c.Node.Network = network.Limited{Network: c.Node.Network, ConnectionCount: c.OpenFileLimit / 8}
	return nil
}

func (c *Config) getMaxConnectionCount() int { return c.OpenFileLimit / 2 }
