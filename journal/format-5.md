---
kind: decision
area: formats
status: current
---
# Format 5: all new fields at once, and a canonical checksum

## Problem

Transactions, operations at expiry, cuts and the feed each need new fields in the entry, the record and the applied state.
Added one by one, they would all edit the same decoder and the same checksum. Two further faults were in the way:

- Seven packages each compared a record's kind with constants to decide its clock, its caching and its export. A new kind would
  have been handled by whichever `default` branch it reached. The export's was an error.
- A snapshot's checksum covered the receiver's own protobuf encoding of the state, in which unknown fields come last. So a new field
  needed a higher number than all others, and no field could ever be deleted: an old backup would then have failed its checksum.

## Decisions

| Part | Choice | Rejected |
|---|---|---|
| Kinds | One table in `keyspace`, with a row for each of the 256 bytes | A slice by kind: a damaged key would index out of range |
| End of a span | The kind `0xFF` | The kind after the last, as before: each new kind would move every span's end |
| Extended record | Version 0, which no stored record has, and then the real version and the extension. Other records keep their bytes | A flags byte on every record: one more byte for each of 2 billion keys, and a migration |
| Extension in memory | A slice that aliases the encoding | A pointer to a decoded message: compactions decode every record, and would allocate |
| Intents and decisions | Protobuf messages in the applied state, added and removed by four tags | Records in the tables: a commit would read them, and followers never read tables |
| Checksum | The wire format with each message's fields sorted by number | A hand-written encoder per message: it needs a version switch, and the old encoding beside it for old backups |

The sorted encoding equals what formats 1 to 4 wrote, because their marshaler sorts the known fields and their numbering rule put
unknown ones last. So it needs no version switch, and the backups of all five fixtures verify unchanged.

## A wrong guess

The plan was that the comparison of replicas would cover, from format 5, the eight fields that it omits. Reading how they are set shows that equal
replicas differ in them, so that would report false differences:

| Fields | Why equal replicas differ |
|---|---|
| `term_starts` | Any subset is valid, and a release without the field dropped it |
| `first_expiry_ms`, `last_expiry_ms`, `last_inherited_expiry_ms` | Each replica derives bounds for the records of earlier releases from its own tables |
| `last_write_term`, `last_write_index` | A replica without a recorded write takes its applied position at the start |
| `rewind_bound`, `is_unmodified_copy` | A replica that applied the rewind under an earlier release lacks the first. The second was dropped likewise |

An entry that overwrites them with the leader's values would make them equal, but would also replace a follower's better bound with a worse one.
The snapshot's own checksum has always covered them, so a copy cannot damage them unnoticed. The comparison now lists the fields that it covers, and a
test fails for a new field that is neither covered nor declared local. All fields of format 5 are covered.
