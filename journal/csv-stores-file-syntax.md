---
kind: bug
area: commands
status: current
---
# CSV import stored a file's syntax, and rounded numbers, as data

**Found by** an independent check by a model.

**How it showed.** `import` and `import --check` exited with 0 in each case. A byte order mark below an added header became part of a key, so the account
was absent. Rows that ended in CR CR LF stored `100\r`. A second header in another order swapped keys and values. Two accounts that a spreadsheet had saved as `9.00012E+14` became one.

**Cause.** The converter inspected no field, and recognized a second header only if it equalled the first.

**Fix.** One function, `findFileSyntax`, names what the writing program has changed or added. Such a field is an error with its line, unless it is in quotes.
`encoding/csv` does not report quotes, so `csvSource` keeps the text of the current record. A record of column names is a second header in any case and order.

**Options.**

- Removing a byte order mark gives the clean result for an added header. But the mark also begins a concatenated part, whose columns may have another order, so it is refused.
- A notice with a count leaves the accounts merged, and the exit status 0.
- `100.0`, which a data frame writes for a column with a missing value, stays valid: it is also an ordinary decimal, and an increment of it fails with a clear error.
- `1e5` stays valid, because hexadecimal IDs have that form. Spreadsheets, R, Python and Java write a fraction or a signed exponent.

The first fix looked only at whole fields. A second check by a model merged two accounts with the key `{acct:9.00012E+14}/balance`, so keys are now searched.

**What remains.** A number that a spreadsheet has rounded to trailing zeros, or has put in quotes, cannot be told from a true one.

**Cost.** A file whose values really have such a form needs quotes. Each record is copied once more.

**Tests.** `TestImport_NamesTheLineAndCauseOfInvalidCSV` and `TestImport_StoresQuotedFieldsAndOrdinaryNumbersAsWritten`.
