# The input of "promtool test rules". Each case evaluates all rules, and lists every alert that fires.
rule_files: [../../../deploy/alerts.yml]
evaluation_interval: 15s
tests:
  - name: all targets are up
    interval: 1m
    input_series:
      - {series: 'up{job="onelog", instance="node1"}', values: 1x10}
      - {series: 'up{job="onelog-archive", instance="archive"}', values: 1x10}
      - {series: 'onelog_archive_restore_point_age_seconds{job="onelog-archive", instance="archive"}', values: 1x10}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples: []
  - name: one node is down
    interval: 1m
    input_series:
      - {series: 'up{job="onelog", instance="node1"}', values: 1x10}
      - {series: 'up{job="onelog", instance="node2"}', values: 0x10}
      - {series: 'up{job="onelog-archive", instance="archive"}', values: 1x10}
      - {series: 'onelog_archive_restore_point_age_seconds{job="onelog-archive", instance="archive"}', values: 1x10}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="OneLogNodeDown"}', value: 1}
  - name: all nodes are down
    interval: 1m
    input_series:
      - {series: 'up{job="onelog", instance="node1"}', values: 0x10}
      - {series: 'up{job="onelog-archive", instance="archive"}', values: 1x10}
      - {series: 'onelog_archive_restore_point_age_seconds{job="onelog-archive", instance="archive"}', values: 1x10}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="OneLogClusterDown"}', value: 1}
          - {labels: '{alertname="OneLogNodeDown"}', value: 1}
  - name: service discovery has removed all nodes
    interval: 1m
    input_series:
      - {series: 'up{job="onelog", instance="node1"}', values: 1x4 stale}
      - {series: 'up{job="onelog-archive", instance="archive"}', values: 1x10}
      - {series: 'onelog_archive_restore_point_age_seconds{job="onelog-archive", instance="archive"}', values: 1x10}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="OneLogClusterDown"}', value: 1}
  - name: the restore point is 31 s old
    interval: 1m
    input_series:
      - {series: 'up{job="onelog", instance="node1"}', values: 1x10}
      - {series: 'up{job="onelog-archive", instance="archive"}', values: 1x10}
      - {series: 'onelog_archive_restore_point_age_seconds{job="onelog-archive", instance="archive"}', values: 31x10}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="OneLogRestorePointOld"}', value: 1}
  - name: the archive is down
    interval: 1m
    input_series:
      - {series: 'up{job="onelog", instance="node1"}', values: 1x10}
      - {series: 'up{job="onelog-archive", instance="archive"}', values: 0x10}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="OneLogRestorePointOld"}', value: 1}
  - name: service discovery has removed the archive
    interval: 1m
    input_series:
      - {series: 'up{job="onelog", instance="node1"}', values: 1x10}
      - {series: 'up{job="onelog-archive", instance="archive"}', values: 1x4 stale}
      - {series: 'onelog_archive_restore_point_age_seconds{job="onelog-archive", instance="archive"}', values: 1x4 stale}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="OneLogRestorePointOld"}', value: 1}
  - name: no job has a target
    interval: 1m
    input_series: []
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="OneLogClusterDown"}', value: 1}
          - {labels: '{alertname="OneLogRestorePointOld"}', value: 1}
