package main

func init() { mutations = append(mutations, revocationMutations...) }

// revocationMutations each break one rule of revocation or of the role backup.
var revocationMutations = []mutation{
	{
		name:         "revocation_leaves_connections_open",
		replacements: []replacement{{"internal/server/security/revocation.go", "_ = connection.Close()", ""}},
		tests:        []testName{{"test/api", "TestRevoke_ClosesAndRefusesConnectionsOnEveryNode"}},
	},
	{
		name:         "starting_node_uses_only_its_stored_revocations",
		replacements: []replacement{{"internal/daemon/revocation.go", "c.Credentials.ApplyRevocations(topology)", ""}},
		tests:        []testName{{"test/api", "TestRevoke_HoldsOnAStartingNodeBeforeItUsesItsTopology"}},
	},
	{
		name:         "backup_role_calls_every_method",
		replacements: []replacement{{"internal/server/grpc.go", " && isBackupMethod(info.FullMethodName)", ""}},
		tests:        []testName{{"test/api", "TestBackupRole_ReadsEverythingAndChangesNothing"}},
	},
}
