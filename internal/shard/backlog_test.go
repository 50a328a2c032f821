package shard

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/request"
)

func TestBacklog_StartsCallsFirstButStarvesNoClient(t *testing.T) {
	var b backlog
	for _, class := range []request.Class{request.ClassClient, request.ClassParticipant, request.ClassInternal} {
		for range 8 {
			b.pushTask(&Task{Class: class}, false)
		}
	}
	var order strings.Builder
	for b.getCount() > 0 {
		order.WriteByte(b.popTask().Class.String()[0])
	}
	require.Equal(t, "iiiiiiicippppppcppcccccc", order.String())
}
