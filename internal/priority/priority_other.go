//go:build !linux

package priority

// lowerThread does nothing on this system.
func lowerThread() {}
