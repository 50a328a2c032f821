package sim

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/request"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// runWithFaultSeeds runs test with the options and the random source of a few seeds of the random fault simulation.
func runWithFaultSeeds(t *testing.T, test func(*testing.T, options, *rand.Rand)) {
	seeds := []uint64{1, 2, 3, 4}
	if *seedFlag != 0 {
		seeds = []uint64{*seedFlag}
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			test(t, drawOptions(seed, random), random)
		})
	}
}

func TestSimulation_KeepsPromisesOfStatementsUnderFaults(t *testing.T) {
	runWithFaultSeeds(t, func(t *testing.T, options options, random *rand.Rand) {
		options.workload.HasStatements = true
		var finished *simulation
		runSimulation(t, options, func(s *simulation) {
			finished = s
			defer s.startLoadSchedule()()
			s.runFaultSchedule(random)
		})
		appendCount, cancellationCount := 0, 0
		for _, call := range finished.workload.GetHistory() {
			if response := call.Summarize().Response; response.Error.GetCode() == onelogv1.ErrorCode_ERROR_CODE_CANCELLED {
				cancellationCount++
			} else if response.Outcome == request.Applied && call.IsWrite() && call.Request.Operations[0].Type == request.Append {
				appendCount++
			}
		}
		require.Positive(t, appendCount)
		require.Positive(t, cancellationCount)
	})
}
