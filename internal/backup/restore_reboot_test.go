package backup_test

import "testing"

// The restarted nodes have only prepared their stores, so they have no evidence that their disks are current.
func TestRestore_ServesIfVotersCannotCompareTheirDisks(t *testing.T) {
	t.Parallel()
	source, directory := createBackup(t)
	target := source.StartEmptyNodes(3)
	interruptRestore(t, target, directory, "/Join", 0)
	killNodes(t, target, 1, 2)
	target.WipeNode(3)
	restartNodes(t, target, 1, 2, 3)
	target.RequireSuccess("restore", directory)
	requireRestored(t, target)
}
