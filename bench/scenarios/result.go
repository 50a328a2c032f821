package main

import (
	"math"
	"slices"

	"github.com/dorellpay/onelog/internal/bench"
)

// result is the output. The long part comes first.
type result struct {
	Load       *bench.Report      `json:"load"`
	Scenario   string             `json:"scenario"`
	NodeCount  int                `json:"nodes"`
	ShardCount int                `json:"shards"`
	Figures    map[string]float64 `json:"figures"`
	// Messages are texts that the system produced under the fault.
	Messages   map[string]string `json:"messages,omitempty"`
	Targets    []target          `json:"targets"`
	TargetsMet bool              `json:"targets_met"`
	Verified   bool              `json:"verified"`
}

// target is a figure with its limit.
type target struct {
	Name    string   `json:"name"`
	Value   float64  `json:"value"`
	AtMost  *float64 `json:"at_most,omitempty"`
	AtLeast *float64 `json:"at_least,omitempty"`
	Met     bool     `json:"met"`
}

func roundFigure(value float64) float64 { return math.Round(value*1000) / 1000 }

func (r *result) addFigure(name string, value float64) { r.Figures[name] = roundFigure(value) }

func (r *result) addUpperTarget(name string, value, limit float64) {
	r.addTarget(target{Name: name, Value: roundFigure(value), AtMost: &limit, Met: value <= limit})
}

func (r *result) addLowerTarget(name string, value, limit float64) {
	r.addTarget(target{Name: name, Value: roundFigure(value), AtLeast: &limit, Met: value >= limit})
}

// addCondition adds a target whose value is 1 if it holds, else 0.
func (r *result) addCondition(name string, holds bool) {
	var value float64
	if holds {
		value = 1
	}
	r.addLowerTarget(name, value, 1)
}

func (r *result) addTarget(t target) {
	r.Targets = append(r.Targets, t)
	r.TargetsMet = !slices.ContainsFunc(r.Targets, func(t target) bool { return !t.Met })
}

// addSlowdownTarget compares a p99 with the normal one. A phase without requests
// has no p99 and misses the target.
func (r *result) addSlowdownTarget(name string, normal, actual bench.Latency, limit float64) {
	r.addFigure(name+"_normal_p99_ms", normal.P99)
	r.addFigure(name+"_p99_ms", actual.P99)
	if normal.P99 == 0 || actual.P99 == 0 {
		r.addTarget(target{Name: name + "_p99_ratio", AtMost: &limit})
		return
	}
	r.addUpperTarget(name+"_p99_ratio", actual.P99/normal.P99, limit)
}

// addSubsetTarget compares the subset's p99 under the fault with that before it.
func (r *result) addSubsetTarget(limit float64) {
	r.addSlowdownTarget("other_shards", r.Load.GetPhase(phaseBefore).SubsetWriteLatency, r.Load.GetPhase(phaseFault).SubsetWriteLatency, limit)
}

func (r *result) getCounter(phase, name string) float64 {
	if server := r.Load.GetPhase(phase).Server; server != nil {
		return float64(server.Counters[name])
	}
	return 0
}

func (r *result) countErrors() (count float64) {
	for _, phase := range r.Load.Phases {
		count += float64(phase.ErrorCount)
	}
	return count
}
