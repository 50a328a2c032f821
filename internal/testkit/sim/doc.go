// Package sim holds the simulation tests. They run production nodes, the
// controller and clients in one testing/synctest bubble, on simdisk and simnet,
// and check the recorded history, replica equality and progress after healing.
//
//	go test ./internal/testkit/sim                                    # the fixed seeds
//	go test ./internal/testkit/sim -run RandomFaults -sim.seed 1234   # one seed
//	go test ./internal/testkit/sim -run EveryOperation -sim.stride 1  # every crash point
//	go test ./internal/testkit/sim -run HealthyMajority -sim.majority-stride 1
//	internal/testkit/sim/run-seeds.sh 1 10000                         # a range, in parallel
//
// A seed determines the cluster's shape, the fault schedule, the workload's
// choices, and all latencies and torn writes. It does not determine the order
// of goroutines within one instant, select, map iteration, or the identifiers
// and timeouts that Raft, gRPC, Pebble and the nodes draw from global random
// sources. Under the overlay of tools/replay, REPLAY_SEED determines those too,
// and the command that a failure prints repeats it exactly.
//
// Simulated time advances only while every goroutine is blocked on a channel,
// timer, sync.Cond or sync.WaitGroup. A goroutine that spins or waits for a
// mutex stops it, and a watchdog then prints all stacks.
package sim
