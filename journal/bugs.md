# Bugs, and what found them

## Hostile input

Found by `tests/hostile/`, or by reading the code in order to write it. See [hostile-input.md](hostile-input.md).

| Bug | Found by | Fix |
|---|---|---|
| A `Stop` with a NaN or negative patience closed the run | Random messages | Ranges on fields, checked in decoding |
| An order whose layout lacked the stager crashed it | Random messages | Such an order is ignored |
| A `Dismiss` on any link from a head ended the stager | Reading; random messages catch it | Only in answer to a `Knock` |
| Promises of payloads used up a stager's shared memory, and crashed it | An aimed attack | Large or unfit payloads arrive in private memory |
| A block of 2<sup>64</sup> - 1 empty samples crashed a stager | An aimed attack | A lot's count is checked |
| Slices from the far future displaced the real ones, and versions stopped | An aimed attack | They are ignored, and the planned attempt is never evicted |
| Questions whose answers were never read grew a keeper by 320 MB and a stager by 778 MB | An aimed attack | One question at a time; two batches a trainer |
| A page with a negative rank would crash the keeper | Reading; an aimed attack catches it | Ranges on fields |
| A stager took a snapshot from a trainer that it had not asked | Reading | It is ignored |
| One senseless page made the whole ledger unreadable, and could unpack without bound | A hostile file | It is a violation in the audit; unpacking is capped |
| Unsigned roll calls were dropped without a word | Attacking every port | They are logged |
