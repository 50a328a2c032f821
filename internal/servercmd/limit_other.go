//go:build !unix

package servercmd

func getOpenFileLimit() int { return 0 }
