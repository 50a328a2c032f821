---
kind: bug
area: testing
status: current
---
# A timer without a delay crashed the race detector

An independent check by a model ran the tests of `internal/server` with `-race`. The process died of a SIGSEGV below `runtime.(*timer).maybeRunChan`, in a router's wait for a redial.

## Cause

A `select` runs an expired timer itself. In a `synctest` bubble, Go 1.26 runs all timers with one context of the race detector, so two such goroutines corrupt it.
Sixteen goroutines that select on `time.After(0)` in one bubble show that without OneLog, as `ThreadSanitizer: CHECK failed`. The first redial of each link has a backoff of 0, and many links fail together.

## Fix

`waitUnlessSkipped` starts no timer for a delay of 0. The test is `TestWaitUnlessSkipped_ConsumesAPendingSkipIfTheDelayIsZero`.

Other timers with a computed delay, such as that of `clock.Sleep`, can still expire at once. That may explain an [earlier abort](simulation-findings.md) of the race detector.
