# A repeated `recover` was refused after `node add`

**Found by** an independent check by a model, in one of 24 random sequences of commands on real processes.

**How it showed.** One of five nodes survived, and two were added after `recover`. The lost nodes then returned with more recent writes. The repeated `recover` failed with "its voters are changing", although none changed, so the kept writes could not be restored.

**Cause.** A move publishes no new voter while most of the placement is lost. The shard had the voters 1, 6 and 7, and the placement 1 to 5. `recover` chose only the placed node 1, and correctly refused that, because 6 and 7 could have committed beside it.

**Fix.** If the placed nodes fail that check, `recover` adds the shard's other running voters, and repeats the check. A plan that passed before is unchanged.

**Limit.** The refusal remains while the voters that are down or have full disks could complete a majority of the replaced membership, or if no placed node can take the shard. Start those nodes, or free their disks.

**Test.** `TestPlanFromSurvey_ReplacesTheVotersOutsideThePlacementOfAnOutdatedCopy`.
