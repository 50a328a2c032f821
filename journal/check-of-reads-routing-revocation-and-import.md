---
kind: check
area: testing
status: current
---
# Check of detached reads, pushed routing, revocation and CSV

An independent check by a model, on real processes: three nodes with three replicas on one host, one run per row.

## Found and fixed

- **A client of the framed protocol could not detect a copy of a node.** Copies that have found each other publish the original cluster's addresses,
  so a client of the copies would have written to the originals. The routing on a stream now has `process_id` and `registered_address`, and the
  protocol page requires the comparison that the Go client makes over gRPC. A check by the node would not do, because the copies resolve those
  addresses to themselves. This was found by reading, and is tested in the simulation.
- **`import` changed a CRLF in a value from PostgreSQL to LF.** The manual said so, but the command did not. If the header ends in LF, that CR is data, and is now kept.

## Tried

| Area | Steps | Result |
|---|---|---|
| Detached reads | 256 descriptors. 24 writers with deterministic puts and deletes, beside expiring records. Exports under load, during a node's rebuild, and slowed to 1 MiB/s while compactions replaced 75 MB of their tables | Each writer's records equalled a prefix of its operations, in all 14 exports. At most 100 descriptors in the samples |
| Table damage | 8 tables of the leader overwritten during an export | The read failed with `DataLoss`, and the export still completed with the right records. The replicas were repaired |
| Backup | A node killed during it, then a restore and an export | Right records |
| Pushed leaders | One Go client with checked increments, through a rolling upgrade from `9b471f3`, 2 kills, 6 pauses and 2 runs of `recover` | No wrong counter. The longest write took 325 ms while there was a majority, and 319 ms after `recover` |
| Revocation | Under load, with a node down, paused or cut off, of a renewed node's former certificate, and before `recover` | Writes ended at the revocation. A cut-off node accepted the certificate until about 1 s after the partition, and an empty node until it had joined |
| Role `backup` | 14 commands, and `--from-survivors` without a majority | It read, and changed nothing |
| Access log | A name with a newline, a quote and an escape sequence | Quoted in logs and errors |
| CSV | 300,015 rows from PostgreSQL 15 with gzip, truncated, resumed, killed and resumed with a node down | Equal but for the CRLF, up to a row with `-infinity`, which is refused. A key that was changed meanwhile was not written again |
| Status | The page against `status` under TLS, without a majority and on both sides of a partition. `health-address` | The same headlines. The probe port serves only its two paths |
| Manual | The deployment steps with `deploy/onelog.yaml`, and the runbook of a node that is down | They work |

## Left as it is

- A cut-off node's headline is `Writes are refused on all shards: nodes 1 and 2 are down`, while those two serve writes. That is its own view.
- With a paused node, `cert revoke` took 6 s, during which the certificate still wrote.
- `verify` with the role `backup` ends with 9 incomplete shards instead of a refusal.

## Not tried

A snapshot installation on the very replica that an export reads, which only the engine's test covers. A recovery from a backup alone with a running client,
five replicas, systemd, Kubernetes and a browser.
