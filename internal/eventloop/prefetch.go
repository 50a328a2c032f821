package eventloop

import "github.com/dorellpay/onelog/internal/prefetch"

const (
	// socketDepthCount gives a handler that is a prefetch.Loader the depths 0 to 4.
	socketDepthCount = 6
	// With fewer than minColdSocketCount sockets, their state stays in the CPU cache.
	minColdSocketCount = 32
)

func (s *Socket) prefetchState(depth int) {
	if depth == 0 {
		prefetch.LoadValue(s)
		return
	}
	if loader, isLoader := s.driver.(prefetch.Loader); isLoader {
		loader.Prefetch(depth - 1)
	}
	if loader, isLoader := s.activeHandler.(prefetch.Loader); isLoader {
		loader.Prefetch(depth - 1)
	}
}
