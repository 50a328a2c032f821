//go:build !linux

package servercmd

// AdviseHugePages does nothing on this system.
func AdviseHugePages(int64) {}
