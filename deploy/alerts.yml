# Prometheus alert rules. They expect all nodes of one cluster in the scrape job "onelog", and its archive in "onelog-archive".
groups:
  - name: onelog-availability
    rules:
      - alert: OneLogShardWithoutLeader
        expr: onelog_leaderless_shards > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} shards have no leader that {{ $labels.instance }} can reach"
          description: "Run 'onelog status', and restore the nodes that are down. If it is healthy elsewhere, this node is partitioned."
          runbook: docs/runbooks/shard-without-leader.md
      # The previous rule is silent for a shard whose replicas are all down.
      - alert: OneLogLeadersMissing
        expr: max by (job) (onelog_cluster_shards) - sum by (job) (onelog_leaders) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} shards have no leader among the scraped nodes"
          description: "Run 'onelog status'. If it is healthy, Prometheus does not scrape every node."
          runbook: docs/runbooks/leaders-missing.md
      - alert: OneLogWaitingForTrustDisks
        expr: onelog_waiting_replicas > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} replicas on {{ $labels.instance }} do not vote, because nothing shows that its disk is current"
          description: "Start the nodes that 'onelog status' names as down. If they are lost and no disk was rolled back, run 'onelog trust-disks'."
          runbook: docs/runbooks/waiting-for-trust-disks.md
      - alert: OneLogRestorePointOld
        expr: min by (job) (onelog_archive_restore_point_age_seconds) > 30 or max by (job) (up{job="onelog-archive"}) == 0 or absent(up{job="onelog-archive"})
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "The archive has no recent restore point"
          description: "Start 'onelog archive' if it is down, before the nodes drop the log that it lacks. Otherwise read its log."
          runbook: docs/runbooks/restore-point-old.md
      - alert: OneLogClusterDown
        expr: max by (job) (up{job="onelog"}) == 0 or absent(up{job="onelog"})
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No node answers"
          description: "Check the nodes, the network and the certificate of Prometheus."
          runbook: docs/runbooks/cluster-down.md
      - alert: OneLogNodeDown
        expr: up{job="onelog"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer"
          description: "Restart the node. After --replacement-delay, its replicas are rebuilt on other nodes."
          runbook: docs/runbooks/node-down.md
      - alert: OneLogNodeProblem
        expr: onelog_node_problem == 1
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} is damaged, has a full disk, or cannot serve"
          description: "'onelog status' names the cause."
          runbook: docs/runbooks/node-problem.md
      - alert: OneLogDamagedReplica
        expr: onelog_damaged_replicas > 0
        for: 15m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has damaged replicas that no peer has repaired"
          description: "'onelog status' names the shards and their keys. Start the other nodes of those shards."
          runbook: docs/runbooks/damaged-replica.md
      - alert: OneLogNodeNotReady
        expr: onelog_node_ready == 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has not joined or has not caught up"
          description: "This is expected while a large node is rebuilt. Otherwise read the node's log."
          runbook: docs/runbooks/node-not-ready.md
      - alert: OneLogRequestsFailing
        expr: sum by (job) (rate(onelog_api_responses_total{outcome=~"not_applied|unknown"}[5m])) / sum by (job) (rate(onelog_api_responses_total[5m])) > 0.05
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value | humanizePercentage }} of responses are refusals or unknown"
          description: "Check for overload, a hot shard, and clients that send invalid requests."
          runbook: docs/runbooks/requests-failing.md
      - alert: OneLogOverloaded
        expr: sum without (reason) (rate(onelog_refused_requests_total[1m])) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} refuses {{ $value | humanize }} requests per second"
          description: "The status page shows whether one shard is hot. Otherwise add nodes."
          runbook: docs/runbooks/overloaded.md
      - alert: OneLogFrequentElections
        expr: sum by (job) (increase(onelog_elections_total[5m])) >= 1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Elections have continued for 15 minutes"
          description: "Load alone causes none. Look for a node that restarts or pauses, and for packet loss."
          runbook: docs/runbooks/frequent-elections.md

  - name: onelog-data
    rules:
      - alert: OneLogReplicaDiverged
        expr: increase(onelog_scrub_shards_total{result="divergent"}[1h]) > 0
        labels: {severity: critical}
        annotations:
          summary: "The scrub found replicas with different checksums"
          description: "The log of {{ $labels.instance }} names the shard. Run 'onelog verify', and check the hardware."
          runbook: docs/runbooks/replica-diverged.md
      - alert: OneLogShardTimeAhead
        expr: max by (job) (onelog_max_shard_time_ahead_seconds) > 10
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "A shard's time is {{ $value | humanizeDuration }} ahead of the clocks"
          description: "Its time cannot be set back, so TTLs last too long and session writes may fail. 'onelog status' names the shards."
          runbook: docs/runbooks/shard-time-ahead.md
      - alert: OneLogExpiryBlocked
        expr: sum by (job) (onelog_blocked_expiry_shards) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The on_expiry of a record cannot apply on {{ $value }} shards"
          description: "The record stays, so a hold is not refunded. 'onelog status --json --shards' names it as blocked_expiry_key."
          runbook: docs/runbooks/expiry-blocked.md
      - alert: OneLogExpirySuspended
        expr: sum by (job) (onelog_suspended_expiry_shards) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Overdue on_expiry is suspended on {{ $value }} shards"
          description: "After an import, a restore or a recovery, holds are not refunded until 'onelog resume'."
          runbook: docs/runbooks/expiry-suspended.md
      - alert: OneLogTransactionStuck
        expr: max by (job) (onelog_oldest_intent_age_seconds) >= 10
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "A transaction has been undecided for {{ $value | humanizeDuration }}"
          description: "Requests for its keys are refused. 'onelog status --json --shards' names its home shard and a key as stuck_transaction."
          runbook: docs/runbooks/transaction-stuck.md
      - alert: OneLogAwaitsAcceptClock
        expr: max by (job) (onelog_awaits_accept_clock) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Cluster time has continued from before the stop of all nodes, so records expire late"
          description: "'onelog status' shows how far the wall clocks differ from it. If they are right, run 'onelog accept-clock'. Otherwise correct them first."
          runbook: docs/runbooks/awaits-accept-clock.md
      - alert: OneLogWallClockDeviates
        expr: onelog_wall_clock_deviation_seconds > 10 unless onelog_awaits_accept_clock > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The wall clock of {{ $labels.instance }} is {{ $value | humanizeDuration }} off cluster time"
          description: "Correct the clock. If the wall clocks are right, run 'onelog accept-clock'."
          runbook: docs/runbooks/wall-clock-deviates.md
      - alert: OneLogRepairIncomplete
        expr: max by (job) (onelog_controller_unsettled_shards) > 0
        for: 2h
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} shards have differed from their placement for 2 hours"
          description: "Run 'onelog status' to find the nodes that they wait for."
          runbook: docs/runbooks/repair-incomplete.md
      - alert: OneLogReplicaLagging
        expr: onelog_max_lag_entries > 100000
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "A follower of {{ $labels.instance }} lacks {{ $value }} entries"
          description: "'onelog status' names the follower."
          runbook: docs/runbooks/replica-lagging.md

  - name: onelog-resources
    rules:
      - alert: OneLogSlowWrites
        expr: histogram_quantile(0.99, sum by (job, le) (rate(onelog_request_stage_duration_seconds_bucket{type="write",stage="total"}[5m]))) > 0.05
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The p99 of writes is {{ $value | humanizeDuration }}"
          description: "Compare the stages: queue means CPU, engine_read means cold reads, and commit means log disks or the network."
          runbook: docs/runbooks/slow-writes.md
      - alert: OneLogSlowSyncs
        expr: histogram_quantile(0.99, rate(onelog_log_sync_duration_seconds_bucket[5m])) > 0.05
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The p99 of log syncs on {{ $labels.instance }} is {{ $value | humanizeDuration }}"
          description: "Check the disk, and drain the node if it is failing."
          runbook: docs/runbooks/slow-syncs.md
      - alert: OneLogDiskNearlyFull
        expr: onelog_disk_free_bytes < onelog_disk_reserve_bytes + 0.1 * onelog_table_size_bytes
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has {{ $value | humanize1024 }}B of free disk space"
          description: "Delete records, enlarge the disk or add nodes. A shard refuses puts and increments once a majority is below its reserve."
          runbook: docs/runbooks/disk-nearly-full.md
      - alert: OneLogShardNotFlushing
        expr: onelog_throttled_shards > 0 or onelog_pinning_shards > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} shards on {{ $labels.instance }} are throttled or hold back log truncation"
          description: "'onelog status' names them. Check the disk's free space and write rate."
          runbook: docs/runbooks/shard-not-flushing.md
      - alert: OneLogLogOverBudget
        expr: onelog_log_replay_bytes > 1.5 * onelog_log_replay_budget_bytes or onelog_log_size_bytes > 1.5 * onelog_log_retention_budget_bytes
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The log of {{ $labels.instance }} exceeds a budget"
          description: "A restart will take longer than planned. Check the disk's free space and write rate."
          runbook: docs/runbooks/log-over-budget.md
      - alert: OneLogMemoryOverBudget
        expr: process_resident_memory_bytes > 1.2 * onelog_memory_budget_bytes
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} uses {{ $value | humanize1024 }}B of memory"
          description: "Take a heap profile from /debug/pprof/heap."
          runbook: docs/runbooks/memory-over-budget.md
      - alert: OneLogCertificateExpiring
        expr: onelog_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}"
          description: "Replace its files. The node reloads them without a restart."
          runbook: docs/runbooks/certificate-expiring.md
