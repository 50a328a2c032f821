---
kind: decision
area: identity
status: current
---
# One cluster per client

## Problem

A client took the routing of the first endpoint that answered, in random order. With endpoints of two clusters, repeats of one command
with one idempotency key were applied in both. A running client was already safe, because each stream names its cluster's ID.

## Options

| Option | Result |
|---|---|
| Require an answer from every endpoint | Not taken: one dead node would stop every new client |
| Ask only the endpoints that the first routing does not list | Not taken: two clusters can list the same address, for example after a restore |
| Fetch the routing, and then ask all endpoints | With one silent node a start took 403 ms, and its test allows 250 ms |
| Ask all endpoints during the fetch | Taken. A listed address gets 200 ms and any other 3 s, both from the start, and at most half of the caller's time |

An endpoint that is down cannot be checked, so two clusters that are never up together pass. Only a caller that names its cluster
excludes that. Names are stable across a restore but not unique, so endpoints of the expected name are still compared. With an ID
the comparison and its connections are skipped, which `bench` uses for its thousands of clients.
