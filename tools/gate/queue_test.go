//go:build linux

package main

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// simulateQueue runs jobs that sleep for their expected durations, and returns their start times and errors by name.
func simulateQueue(t *testing.T, capacity resources, costs costTable, jobs ...*job) (map[string]float64, map[string]error) {
	startTimes, jobErrors := map[string]float64{}, map[string]error{}
	synctest.Test(t, func(t *testing.T) {
		startTime := time.Now()
		jobQueue := &queue{
			capacity: capacity, costs: costs,
			runJob: func(_ context.Context, current *job) result {
				outcome := result{job: current, startTime: time.Now()}
				time.Sleep(time.Duration(costs.estimateCost(current).seconds) * time.Second)
				return outcome
			},
			reportResult: func(outcome result) {
				require.NotContains(t, jobErrors, outcome.job.name)
				jobErrors[outcome.job.name] = outcome.err
				if !outcome.startTime.IsZero() {
					startTimes[outcome.job.name] = outcome.startTime.Sub(startTime).Seconds()
				}
			},
		}
		require.NoError(t, jobQueue.runJobs(t.Context(), jobs))
	})
	return startTimes, jobErrors
}

func newJob(name string) *job { return &job{class: class{minCores: 1, defaultSeconds: 5}, name: name} }

func TestQueue_StartsUrgentJobsAndThenTheLongest(t *testing.T) {
	urgent := newJob("urgent")
	urgent.isUrgent = true
	costs := costTable{"short": {seconds: 2}, "long": {seconds: 9}, "urgent": {seconds: 1}}
	startTimes, _ := simulateQueue(t, resources{1, 1000}, costs, newJob("short"), newJob("unknown"), newJob("long"), urgent)
	require.Equal(t, map[string]float64{"urgent": 0, "long": 1, "unknown": 10, "short": 15}, startTimes)
}

func TestQueue_KeepsReservationsWithinTheCapacity(t *testing.T) {
	for name, costs := range map[string]costTable{
		"cores":  {"first": {9, 18, 1}, "oversized": {8, 800, 1}, "small": {1, 1, 1}},
		"memory": {"first": {9, 9, 500}, "oversized": {8, 8, 5000}, "small": {1, 1, 1}},
	} {
		startTimes, _ := simulateQueue(t, resources{4, 1000}, costs, newJob("first"), newJob("oversized"), newJob("small"))
		require.Equal(t, map[string]float64{"first": 0, "oversized": 9, "small": 17}, startTimes, name)
	}
}

func TestQueue_ReservesHeadroomForRealTimeJobs(t *testing.T) {
	cluster := newJob("cluster")
	cluster.isRealTime = true
	startTimes, _ := simulateQueue(t, resources{4, 1000}, costTable{"cluster": {10, 30, 1}}, cluster, newJob("other"))
	require.Equal(t, 10.0, startTimes["other"])
}

func TestQueue_RunsSuccessorsAndReportsJobsWhosePrerequisiteFailed(t *testing.T) {
	errBuild := errors.New("build failed")
	list, build, test, dependent := newJob("list"), newJob("build"), newJob("test"), newJob("dependent")
	list.handleOutput = func(string) ([]*job, error) { return []*job{newJob("listed")}, nil }
	build.handleOutput = func(string) ([]*job, error) { return nil, errBuild }
	test.prerequisites, dependent.prerequisites = []*job{list, build}, []*job{list}
	startTimes, jobErrors := simulateQueue(t, resources{8, 9000}, costTable{}, test, dependent, list, build)
	require.Equal(t, map[string]float64{"list": 0, "build": 0, "listed": 5, "dependent": 5}, startTimes)
	require.Equal(t, map[string]error{"list": nil, "build": errBuild, "listed": nil, "dependent": nil, "test": errPrerequisiteFailed}, jobErrors)
}
