//go:build !linux

package priority

// LowerPermanently does nothing on this system.
func LowerPermanently() {}
