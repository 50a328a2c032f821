---
kind: bug
area: backup
status: current
---
# `backup --check` called an intact archive damaged during a prune

**Found by** an independent check by a model, on real processes: 6 of 1,478 checks of a directory beside `archive --keep`, and 2 of 7 on SeaweedFS.

**Cause.** The check listed the manifests, and then verified the oldest first. A prune deleted that backup meanwhile, so an object was missing.

**Fix.** It verifies the newest first. After a failure it lists the manifests again. If the failed one and all earlier ones are gone, it reports only the later backups.
Starting again instead would never end if a check takes longer than the interval of the backups.

**Cost.** One listing after a failure. Of several damaged backups, the error names the newest.

**Test.** `TestVerifyBackup_OmitsTheBackupsThatAPruneDeletesMeanwhile`.
