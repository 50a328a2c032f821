package request

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

func TestGetCallEpoch_IsOnlyForACallThatIsYoungerThanTheEpoch(t *testing.T) {
	response := &onelogv1.Response{Error: &onelogv1.Error{TimeEpoch: &onelogv1.TimeEpoch{Epoch: 7, AgeMs: 5000}}}
	require.EqualValues(t, 7, GetCallEpoch(response, 4*time.Second))
	require.Zero(t, GetCallEpoch(response, 5*time.Second))
	require.Zero(t, GetCallEpoch(&onelogv1.Response{}, 0))
}
