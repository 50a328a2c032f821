package security

import (
	"fmt"
	"time"
)

// SetClusterClock adds a second clock by which certificates are checked.
func (c *NodeCredentials) SetClusterClock(getTime func() time.Time) { c.getClusterTime.Store(&getTime) }

// getTime returns the time at which certificates must be valid. Either the wall clock or cluster time can be wrong, and
// the command that corrects the latter needs a connection. The later of them accepts no expired certificate,
// so the earlier one counts only if the node's own certificate has expired by the later.
func (c *NodeCredentials) getTime() time.Time {
	earlier, getClusterTime := time.Now(), c.getClusterTime.Load()
	if getClusterTime == nil {
		return earlier
	}
	later := (*getClusterTime)()
	if later.Before(earlier) {
		earlier, later = later, earlier
	}
	if later.After(c.GetExpiryTime()) {
		return earlier
	}
	return later
}

// GetExpiryTime returns when the node's certificate or one of its issuers expires.
func (c *NodeCredentials) GetExpiryTime() time.Time { return c.current.Load().expiryTime }

// CheckExpiry returns an error once no new connection with the node can succeed.
func (c *NodeCredentials) CheckExpiry() error {
	if expiryTime := c.GetExpiryTime(); c.getTime().After(expiryTime) {
		return fmt.Errorf("the TLS certificate or its CA expired at %s", expiryTime.UTC().Format(time.RFC3339))
	}
	return nil
}
