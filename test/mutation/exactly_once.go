package main

func init() { mutations = append(mutations, exactlyOnceMutations...) }

// exactlyOnceMutations each break one rule that keeps a repeat from applying again.
var exactlyOnceMutations = []mutation{
	{
		name:         "session_retried_under_another_name",
		replacements: []replacement{{"internal/router/certificate.go", "a.isCurrent() && c.isUnknown", "false"}},
		tests:        []testName{{"test/api", "TestSessionWrite_IsNotRetriedUnderAnotherCertificateName"}},
	},
}
