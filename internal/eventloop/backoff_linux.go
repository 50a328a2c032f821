package eventloop

import (
	"time"

	"golang.org/x/sys/unix"
)

// minBackoffTimeout is the retransmission timeout from which a new connection is faster. Three lost retransmissions in a row exceed it.
const minBackoffTimeout = time.Second

// PrepareResetIfInBackoff reports whether output waits for a retransmission with a timeout of at least minBackoffTimeout. The
// socket's close then sends a reset, which unlike its end does not wait behind that output. Only the handler may call it.
func (s *Socket) PrepareResetIfInBackoff() bool {
	d, isPolled := s.driver.(*pollDriver)
	if !isPolled {
		return false
	}
	info, err := unix.GetsockoptTCPInfo(d.fd, unix.IPPROTO_TCP, unix.TCP_INFO)
	return err == nil && info.Retransmits > 2 && time.Duration(info.Rto)*time.Microsecond >= minBackoffTimeout &&
		unix.SetsockoptLinger(d.fd, unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1}) == nil
}
