//go:build linux

package main

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// maxUndividedSeconds is the duration above which -update gives each subtest of a test its own row, and so its own process.
const maxUndividedSeconds = 60

// subtestResultPattern matches the result of a direct subtest.
var subtestResultPattern = regexp.MustCompile(`(?m)^    --- PASS: [^/\s]+/([^/\s]+) \(([0-9.]+)s\)$`)

// divideTest returns a job for each of subtests, and one for all other subtests of test.
// So every subtest runs exactly once, also if subtests is out of date.
func divideTest(test job, subtests []string) []*job {
	var jobs []*job
	var patterns []string
	for _, name := range subtests {
		part := test
		part.name += "/" + name
		part.arguments = append(slices.Clone(test.arguments), fmt.Sprintf("-test.run=^%s$/^%s$", test.name, regexp.QuoteMeta(name)))
		jobs, patterns = append(jobs, &part), append(patterns, regexp.QuoteMeta(name))
	}
	test.arguments = append(slices.Clone(test.arguments), "-test.run=^"+test.name+"$")
	if len(subtests) > 0 {
		test.arguments = append(test.arguments, fmt.Sprintf("-test.skip=^%s$/^(%s)$", test.name, strings.Join(patterns, "|")))
	}
	return append(jobs, &test)
}

// recordResult records the cost of a job that passed. It divides that of a long test among its subtests.
func (t costTable) recordResult(outcome result) {
	subtests := subtestResultPattern.FindAllStringSubmatch(outcome.output, -1)
	if outcome.job.isDivisible && strings.Contains(outcome.job.name, "/") && len(subtests) == 0 {
		return // The subtest no longer exists.
	}
	if !outcome.job.isDivisible || outcome.seconds <= maxUndividedSeconds || len(subtests) < 2 {
		t.recordCost(outcome.job, outcome.cost)
		return
	}
	remainder := outcome.cost
	for _, match := range subtests {
		seconds, _ := strconv.ParseFloat(match[2], 64)
		part := *outcome.job
		part.name += "/" + match[1]
		share := cost{seconds, outcome.coreSeconds * seconds / outcome.seconds, outcome.memoryMiB}
		t.recordCost(&part, share)
		remainder.seconds, remainder.coreSeconds = max(remainder.seconds-share.seconds, 0), max(remainder.coreSeconds-share.coreSeconds, 0)
	}
	t.recordCost(outcome.job, remainder)
}
