//go:build linux

package main

import (
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
)

const (
	costTablePath    = "tools/gate/costs.tsv"
	costTableHeader  = "# Seconds, core-seconds, peak MiB of the largest process, and job. \"go run ./tools/gate -update\" rewrites this file.\n"
	defaultMemoryMiB = 512
	// The table omits a job if both its duration and the default of its class are at most negligibleSeconds.
	negligibleSeconds = 2
)

// cost is what a job takes. The processes for which it waits are included.
type cost struct{ seconds, coreSeconds, memoryMiB float64 }

// costTable has the measured costs by job key. It decides the order and the division
// of the work, and never which checks run.
type costTable map[string]cost

func readCostTable(path string) (costTable, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	table := costTable{}
	for line := range strings.Lines(string(content)) {
		if strings.HasPrefix(line, "#") {
			continue
		}
		var row cost
		_, err := fmt.Sscan(line, &row.seconds, &row.coreSeconds, &row.memoryMiB)
		fields := strings.Split(strings.TrimSpace(line), "\t")
		if err != nil || len(fields) != 4 {
			return nil, fmt.Errorf("%s has the line %q, expected three numbers and a job, separated by tabs", path, line)
		}
		table[fields[3]] = row
	}
	return table, nil
}

func (t costTable) writeFile(path string) error {
	content := []byte(costTableHeader)
	for _, key := range slices.Sorted(maps.Keys(t)) {
		content = fmt.Appendf(content, "%.1f\t%.1f\t%.0f\t%s\n", t[key].seconds, t[key].coreSeconds, t[key].memoryMiB, key)
	}
	return os.WriteFile(path, content, 0o644)
}

func (t costTable) estimateCost(current *job) cost {
	if measured, found := t[current.getKey()]; found {
		return measured
	}
	return cost{seconds: current.defaultSeconds, memoryMiB: defaultMemoryMiB}
}

func (t costTable) recordCost(current *job, measured cost) {
	if max(measured.seconds, current.defaultSeconds) > negligibleSeconds {
		t[current.getKey()] = measured
	}
}

// listSubtests returns the names of the subtests that have their own rows.
func (t costTable) listSubtests(testKey string) (names []string) {
	for key := range t {
		if name, found := strings.CutPrefix(key, testKey+"/"); found {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}
