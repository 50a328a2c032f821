package request

import (
	"errors"
	"math"
	"regexp"
	"time"
)

const hoursPerDay = 24

var (
	// leadingDays matches the sign, the days and the remaining units of a duration.
	leadingDays = regexp.MustCompile(`^([-+]?)([0-9.]+)d([^-+]*)$`)

	errInvalidDuration = errors.New("expected a duration such as 30s, 24h or 7d, of at most 292 years")
)

// ParseDuration is time.ParseDuration with a leading unit d of 24 hours, as in "7d" or "1d12h".
func ParseDuration(text string) (time.Duration, error) {
	duration, err := time.ParseDuration(text)
	if err == nil {
		return duration, nil
	}
	match := leadingDays.FindStringSubmatch(text)
	if match == nil {
		return 0, errInvalidDuration
	}
	daysAsHours, daysErr := time.ParseDuration(match[2] + "h")
	remainder, remainderErr := time.ParseDuration("0s" + match[3])
	if daysErr != nil || remainderErr != nil || daysAsHours > (math.MaxInt64-remainder)/hoursPerDay {
		return 0, errInvalidDuration
	}
	duration = daysAsHours*hoursPerDay + remainder
	if match[1] == "-" {
		return -duration, nil
	}
	return duration, nil
}
