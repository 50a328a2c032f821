package main

import (
	"testing"
	"time"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"
)

func TestConvertNumberFlags_OmitsAZeroDurationFromTheHelp(t *testing.T) {
	command := &cobra.Command{}
	command.Flags().Duration("keep", 0, "age (default: keep all)")
	command.Flags().Duration("timeout", time.Minute, "timeout")
	convertNumberFlags(command)
	require.Contains(t, command.Flags().FlagUsages(), "age (default: keep all)\n")
	require.Contains(t, command.Flags().FlagUsages(), "timeout (default 1m0s)\n")
}
