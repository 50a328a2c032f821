//go:build !linux

package servercmd

func adviseHugePages(int64) {}
