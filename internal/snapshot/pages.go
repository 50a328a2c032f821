package snapshot

import (
	"bytes"
	"slices"

	"github.com/dorellpay/onelog/internal/keyspace"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// SetPageRecord applies a change to a page that starts after position. It ignores a key that the page does not cover.
func SetPageRecord(page *nodev1.RepairPage, position, key, record []byte) {
	index, found := findPageEntry(page, key)
	if bytes.Compare(key, position) <= 0 || index == len(page.Entries) && !page.IsLast {
		return
	}
	if !found {
		page.Entries = slices.Insert(page.Entries, index, nil)
	}
	page.Entries[index] = &nodev1.RepairPage_Entry{Key: bytes.Clone(key), Record: bytes.Clone(record)}
}

// LimitPageSize ends a page with the entry that reaches maxSize bytes.
func LimitPageSize(page *nodev1.RepairPage, maxSize int) {
	size := 0
	for index, entry := range page.Entries {
		if size >= maxSize {
			page.Entries, page.IsLast = slices.Delete(page.Entries, index, len(page.Entries)), false
			return
		}
		size += entry.SizeVT()
	}
}

func findPageEntry(page *nodev1.RepairPage, key []byte) (index int, found bool) {
	return slices.BinarySearchFunc(page.Entries, key, func(entry *nodev1.RepairPage_Entry, key []byte) int { return bytes.Compare(entry.Key, key) })
}

// MergePages combines pages of several replicas that start after position. The result has only entries and IsLast,
// and ends before the first key that they leave undecided. It is right for each key that did not change
// between the pages' states.
//
// Unless the gaps of all pages share a key and a log index, some replica can read each key's last change.
// So every record is in some page, if only as unreadable, and pages that agree are right. See journal/overlapping-damage.md.
func MergePages(pages []*nodev1.RepairPage, position []byte) *nodev1.RepairPage {
	merged := &nodev1.RepairPage{}
	if len(pages) == 0 {
		return merged
	}
	var keys [][]byte
	// end is nil, or the lowest key that some page does not cover, or that no replica may be able to read.
	end := findSharedGap(pages, position)
	for _, page := range pages {
		lastKey := position
		for _, entry := range page.Entries {
			keys, lastKey = append(keys, entry.Key), entry.Key
		}
		if !page.IsLast && (end == nil || bytes.Compare(lastKey, end) < 0) {
			end = slices.Concat(lastKey, []byte{0})
		}
	}
	slices.SortFunc(keys, bytes.Compare)
	for _, key := range slices.CompactFunc(keys, bytes.Equal) {
		record, isDecided := selectRecord(pages, key)
		if !isDecided || end != nil && bytes.Compare(key, end) >= 0 {
			return merged
		}
		merged.Entries = append(merged.Entries, &nodev1.RepairPage_Entry{Key: key, Record: record})
	}
	merged.IsLast = end == nil
	return merged
}

// isUnreadable reports whether a replica has a record of the entry's key, but cannot read it.
func isUnreadable(entry *nodev1.RepairPage_Entry) bool {
	if len(entry.GetRecord()) == 0 {
		return false
	}
	_, err := keyspace.DecodeRecord(entry.Record)
	return err != nil
}

// selectRecord returns the record of a page that is certain of key, or the one on which all agree. An unreadable one agrees with none.
func selectRecord(pages []*nodev1.RepairPage, key []byte) (record []byte, isDecided bool) {
	isDecided = true
	for pageIndex, page := range pages {
		index, found := findPageEntry(page, key)
		var entry *nodev1.RepairPage_Entry
		if found {
			entry = page.Entries[index]
		}
		// MayBeOutdated remains set after a source has replaced the gap from its log.
		if found && !entry.MayBeOutdated || len(listGapsAt(page, key)) == 0 && !isUnreadable(entry) {
			return entry.GetRecord(), true
		}
		record, isDecided = entry.GetRecord(), isDecided && !isUnreadable(entry) && (pageIndex == 0 || bytes.Equal(record, entry.GetRecord()))
	}
	return record, isDecided
}

func listGapsAt(page *nodev1.RepairPage, key []byte) (gaps []*nodev1.RepairPage_Gap) {
	for _, gap := range page.Gaps {
		if bytes.Compare(gap.FirstKey, key) <= 0 && bytes.Compare(key, gap.LastKey) <= 0 {
			gaps = append(gaps, gap)
		}
	}
	return gaps
}

// findSharedGap returns the lowest key above position at which every page has a gap with a common log index, or nil.
// An intersection of ranges starts where one of them does.
func findSharedGap(pages []*nodev1.RepairPage, position []byte) []byte {
	nextKey := slices.Concat(position, []byte{0})
	keys := [][]byte{nextKey}
	for _, page := range pages {
		for _, gap := range page.Gaps {
			if bytes.Compare(gap.FirstKey, nextKey) > 0 {
				keys = append(keys, gap.FirstKey)
			}
		}
	}
	slices.SortFunc(keys, bytes.Compare)
	for _, key := range keys {
		gapsByPage := make([][]*nodev1.RepairPage_Gap, len(pages))
		for index, page := range pages {
			gapsByPage[index] = listGapsAt(page, key)
		}
		for _, candidate := range slices.Concat(gapsByPage...) {
			hasIndex := func(gap *nodev1.RepairPage_Gap) bool {
				return gap.FirstIndex <= candidate.FirstIndex && candidate.FirstIndex <= gap.LastIndex
			}
			if !slices.ContainsFunc(gapsByPage, func(gaps []*nodev1.RepairPage_Gap) bool { return !slices.ContainsFunc(gaps, hasIndex) }) {
				return key
			}
		}
	}
	return nil
}
