package statuspage

import (
	"fmt"
	"html/template"
	"math"
	"net/url"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/dorellpay/onelog/internal/node"
)

// histogram has one count per element of node.LatencyBounds, or is empty.
type histogram []uint64

// addCounters adds the increase of one node's latency counters.
func (h *histogram) addCounters(prefix string, earlier, later map[string]uint64) {
	if *h == nil {
		*h = make(histogram, len(node.LatencyBounds))
	}
	for index, bound := range node.LatencyBounds {
		name := node.FormatLatencyCounter(prefix, bound)
		(*h)[index] += computeIncrease(earlier[name], later[name])
	}
}

// formatPercentile returns the bound of the bucket that holds the percentile.
func formatPercentile(counts histogram, percent uint64) string {
	var totalCount, cumulativeCount uint64
	for _, count := range counts {
		totalCount += count
	}
	for index, count := range counts {
		if cumulativeCount += count; count == 0 || cumulativeCount*100 < totalCount*percent {
			continue
		}
		if index == len(counts)-1 {
			return "> " + formatDuration(node.LatencyBounds[index-1])
		}
		return "≤ " + formatDuration(node.LatencyBounds[index])
	}
	return "–"
}

func formatDuration(duration time.Duration) string {
	if duration >= time.Second {
		return humanize.FtoaWithDigits(duration.Seconds(), 1) + " s"
	}
	return humanize.FtoaWithDigits(float64(duration)/float64(time.Millisecond), 2) + " ms"
}

// capitalize takes a clause that begins with an ASCII letter.
func capitalize(clause string) string { return strings.ToUpper(clause[:1]) + clause[1:] }

// formatPageURL returns a link without a scheme, because all nodes of a cluster use the same one.
func formatPageURL(httpAddress string) template.URL {
	return template.URL((&url.URL{Host: httpAddress, Path: "/"}).String())
}

func getFormatters() template.FuncMap {
	return template.FuncMap{
		"formatBytes":      humanize.IBytes,
		"formatPercentile": formatPercentile,
		"formatCount":      func(count int) string { return humanize.Comma(int64(count)) },
		"formatRate":       func(rate float64) string { return humanize.Comma(int64(math.Round(rate))) },
		"capitalize":       capitalize,
		"formatPageURL":    formatPageURL,
		"formatIDs":        func(ids []uint32) string { return strings.Trim(fmt.Sprint(ids), "[]") },
	}
}
