package request

import onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"

// AdvanceScan makes scan ask for the page that follows response.
func AdvanceScan(scan *onelogv1.ScanRequest, response *onelogv1.Response) {
	if len(response.NextStartAfter) > 0 {
		scan.StartAfter = response.NextStartAfter
	} else if count := len(response.Results); count > 0 {
		scan.StartAfter = response.Results[count-1].Key
	}
}
