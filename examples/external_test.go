//go:build external

// These tests need the generated clients: see README.md.

package examples_test

import (
	"cmp"
	"os"
	"testing"
)

func TestExternalPython_AuthorizesExactlyOnce(t *testing.T) {
	checkAuthorization(t, []string{cmp.Or(os.Getenv("PYTHON"), "python3"), "python/authorize.py"})
}

func TestExternalNode_AuthorizesExactlyOnce(t *testing.T) {
	checkAuthorization(t, []string{"node", "node/authorize.js"})
}
