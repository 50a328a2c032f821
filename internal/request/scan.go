package request

import onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"

// AdvanceScan makes scan ask for the page that follows response.
func AdvanceScan(scan *onelogv1.ScanRequest, response *onelogv1.Response) {
	bound, nextBound := &scan.StartAfter, response.NextStartAfter
	if scan.Reverse {
		bound, nextBound = &scan.EndBefore, response.NextEndBefore
	}
	if len(nextBound) > 0 {
		*bound = nextBound
	} else if count := len(response.Results); count > 0 {
		*bound = response.Results[count-1].Key
	}
}

// IsRanged reports whether scan, which may be nil, has reverse or end_before.
func IsRanged(scan *onelogv1.ScanRequest) bool {
	return scan.GetReverse() || len(scan.GetEndBefore()) > 0
}

// RequireRange takes the response to a scan with reverse or end_before, and replaces a page for which the node has ignored them.
func RequireRange(response *onelogv1.Response) *onelogv1.Response {
	if response.Outcome != Applied || response.IsRanged {
		return response
	}
	return NewRefusal(response.Id, NewInvalidError("reverse and end_before need format version 5, and the node runs an earlier release: upgrade every node"))
}
