---
kind: decision
area: docs
status: current
---
# A manual by task, with checked links and commands

## Problem

The README and 15 pages had 36,500 words, counted by `wc -w`. They were accurate, but each fix had appended a clause, so the rule for a retry was spread over
five paragraphs of grace periods. `operations.md` alone had 6,500 words, and mixed steps with the controller's thresholds. There was no tutorial, glossary,
sizing page or runbook. The performance page mixed the figures of a dozen commits.

## Options

| Question | Option | Verdict |
|---|---|---|
| Structure | Shorten the 15 pages | A user would still read mechanisms to find a step |
| | **Parts by task, with mechanisms under `internals`** | Chosen. The pages outside `internals` went from 25,000 to 19,200 words, of which about 4,000 are the new pages. All pages together fell only to 33,800, because formats and mechanisms were moved and not cut |
| Runbooks | One page with 24 sections | Fewer files, but the procedures for full disks, damage and `trust-disks` would be there twice, or far from their alerts |
| | **One page per alert, which is also the only description of that procedure** | Chosen |
| Link from an alert | `runbook_url` | The manual has no published address, and a relative URL is broken in every alerting tool |
| | **`runbook`, with the page's path** | Chosen |
| Tutorial | A script beside the page | The two would drift apart |
| | **The test extracts the page's `console` blocks, and compares their output** | Chosen. It replaces the ports and the timeouts, and does not run `go install`, which would replace the developer's binary |

The test repeats `status`, `verify` and `curl` until they match, because they do not wait for an election. Every other command must match at its first attempt.

## What was cut

- The table of about 50 mutations and their tests, and the lists of over 70 test names. `test/mutation` is their source, and one listed test no longer existed.
- Comparisons with release 1.0.0, and superseded runs. Earlier entries and the Git history have those measurements. The plot of that release is now `bench/plot/latency.svg`.
- The thresholds of leader placement and of the detection of faults, which are constants in `internal/cluster/planner` and `internal/node/health`.

## What went wrong

I expected the whole manual to shrink by a third. Two fifths of it are formats and mechanisms that exist nowhere else in prose, so it shrank by 7%.
The tutorial's first run failed on its last command, because `get` prints a newline only to a terminal.
