package server

import (
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/dorellpay/onelog/internal/request"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// maxEntityTagCount leaves room for version 0 in a list of expected versions.
const maxEntityTagCount = request.MaxExpectedVersionCount - 1

// nextEntityTag matches one element of a list of entity tags (RFC 9110, sections
// 5.6.1 and 8.8.3), or a version without quotes.
var nextEntityTag = regexp.MustCompile(`^(?:(W/)?"([^"\s]*)"|(\d+))[ \t]*(?:,[, \t]*|$)`)

// versionSet is the listed versions, or all others. Version 0 is the absent key.
type versionSet struct {
	versions     []uint64
	isComplement bool
}

func (s versionSet) containsVersion(version uint64) bool {
	return slices.Contains(s.versions, version) != s.isComplement
}

// preconditions holds the versions for which each header's condition is true.
type preconditions struct{ ifMatch, ifNoneMatch versionSet }

func parsePreconditions(header http.Header) (preconditions, *onelogv1.Error) {
	parsed := preconditions{versionSet{isComplement: true}, versionSet{isComplement: true}}
	var failure *onelogv1.Error
	if lines := header["If-Match"]; lines != nil {
		parsed.ifMatch, failure = parseEntityTags("If-Match", lines, false)
	}
	if lines := header["If-None-Match"]; lines != nil && failure == nil {
		parsed.ifNoneMatch, failure = parseEntityTags("If-None-Match", lines, true)
		parsed.ifNoneMatch.isComplement = !parsed.ifNoneMatch.isComplement
	}
	return parsed, failure
}

// parseEntityTags returns the versions that a header matches. Tags are opaque, so
// one that this server never sends, such as "0" or "012", matches nothing.
func parseEntityTags(name string, lines []string, matchesWeakTags bool) (matched versionSet, failure *onelogv1.Error) {
	text := strings.Join(lines, ",")
	if text == "*" {
		return versionSet{versions: []uint64{0}, isComplement: true}, nil
	}
	// An empty header is refused, because it usually stems from an unset variable.
	for remaining, tagCount := strings.TrimLeft(text, ", \t"), 0; remaining != "" || tagCount == 0; tagCount++ {
		groups := nextEntityTag.FindStringSubmatch(remaining)
		if groups == nil || tagCount == maxEntityTagCount {
			return matched, request.NewInvalidError(`%s is %.40q, expected * or 1 to %d entity tags such as "12"`, name, text, maxEntityTagCount)
		}
		remaining = remaining[len(groups[0]):]
		isWeak, tag := groups[1] != "", groups[2]+groups[3]
		if version, err := strconv.ParseUint(tag, 10, 64); err == nil && tag[0] != '0' && (matchesWeakTags || !isWeak) {
			matched.versions = append(matched.versions, version)
		}
	}
	return matched, nil
}

// intersectSets returns the versions for which both conditions are true, in ascending order.
func (p preconditions) intersectSets() versionSet {
	both := versionSet{slices.Concat(p.ifMatch.versions, p.ifNoneMatch.versions), p.ifMatch.isComplement && p.ifNoneMatch.isComplement}
	if !both.isComplement {
		both.versions = slices.DeleteFunc(both.versions, func(version uint64) bool {
			return !p.ifMatch.containsVersion(version) || !p.ifNoneMatch.containsVersion(version)
		})
	}
	slices.Sort(both.versions)
	both.versions = slices.Compact(both.versions)
	return both
}

// addCondition makes a put or delete depend on If-Match and If-None-Match.
func (i httpInput) addCondition(operation *onelogv1.Operation) {
	switch set := i.preconditions.intersectSets(); {
	case set.isComplement && len(set.versions) == 0:
	case set.isComplement && slices.Equal(set.versions, []uint64{0}):
		operation.Condition = onelogv1.Condition_CONDITION_PRESENT
	case slices.Equal(set.versions, []uint64{0}):
		operation.Condition = onelogv1.Condition_CONDITION_ABSENT
	case !set.isComplement && len(set.versions) <= 1:
		operation.Condition, operation.ExpectedVersion = onelogv1.Condition_CONDITION_VERSION, append(set.versions, request.UnassignedVersion)[0]
	case set.isComplement:
		operation.Condition, operation.ExpectedVersions = onelogv1.Condition_CONDITION_VERSION_NOT_IN, set.versions
	default:
		operation.Condition, operation.ExpectedVersions = onelogv1.Condition_CONDITION_VERSION_IN, set.versions
	}
}
