package request

import onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"

// statementFormatVersion is the first format version whose nodes all evaluate the features of findStatementFeature.
const statementFormatVersion = 5

// CheckFormatVersion refuses a validated request that a node of a cluster with formatVersion may be unable to evaluate.
func CheckFormatVersion(request *onelogv1.Request, formatVersion uint32) *onelogv1.Error {
	if formatVersion >= statementFormatVersion {
		return nil
	}
	if feature := findStatementFeature(request); feature != "" {
		return NewInvalidError("%s needs format version %d, and the cluster has %d: finish the upgrade of every node",
			feature, statementFormatVersion, formatVersion)
	}
	return nil
}

func findStatementFeature(request *onelogv1.Request) string {
	if request.Step != nil {
		return "a step of a transaction"
	} else if IsRanged(request.Scan) {
		return "a scan with reverse or end_before"
	}
	for index, operation := range request.Operations {
		switch {
		case !IsInFirstPartition(request.Operations, index):
			return "a transaction with several partition keys"
		case operation.OmitsResults && operation.Type == Increment:
			return "an increment that omits its result"
		case operation.Type == PutWithOnExpiry:
			return "on_expiry"
		case operation.Condition != onelogv1.Condition_CONDITION_NONE && (operation.Imported != nil || request.ImportPosition != nil):
			return "an import with if_absent"
		case operation.Type > Increment:
			return "a check, append, resolve, erase or resume"
		case operation.Type == Increment && (operation.TtlMs != 0 || operation.Condition != onelogv1.Condition_CONDITION_NONE):
			return "an increment with if_present or ttl"
		}
	}
	return ""
}
