---
kind: bug
area: commands
status: current
---
# Input that was silently misread

An independent check by a model found four inputs that were applied with another meaning than their author's.

| Input | Cause | Fix |
|---|---|---|
| An operation's idempotency key replaced that of its transaction, so a repeated payment debited twice | The last option won | A second key, retention, bound or TTL with another value is `ErrInvalid` |
| `--if-version 010` matched version 8 | pflag parses integers with base 0 | Every integer flag is decimal, also in the environment and the configuration file |
| `{"delta": 1e}` added 1 | protojson's tokenizer accepts an empty exponent | The strict tokenizer, which ran only for documents with `null`, reads every document |
| The HTTP keys `abc` and `"\"abc\""` shared a record | The second, unquoted, is the form under which format version 1 stored the first | A key that is quoted twice is refused |

The decimal flags wrap pflag's values by walking the commands. A new flag type at each definition would miss the next flag that someone adds.

Storing a twice-quoted key literally was the first idea. It would apply a repeat again across the upgrade, because released versions store it unquoted.

The count of operations that precedes the decoding of a large document matched names in any case, so a later `"Operations": []` hid a large list. It is now exact.

The cost is a second pass over each JSON body, which was not measured. A program that overrides one of the four options by repeating it now gets an error.
Test: `TestAmbiguousInput_IsRefusedOrReadAsWritten`.
