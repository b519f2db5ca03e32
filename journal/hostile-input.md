# Hostile input

**The problem.** The wire, the ring and each file's reader were fuzzed alone, against stand-ins. That says nothing of
what a real keeper or stager does with a message that decodes well. `tests/hostile/` therefore attacks a live,
overloaded run, at every port that the kernel lists for its processes. Afterwards the same processes must be running,
their peak memory up by less than 48 MB and their descriptors by at most 8; the run must drain, and its ledger must
match the ranks' and trainers' own notes, sample for sample.

| Attacker | Test | Found |
|---|---|---|
| No secret, or damaged bytes | `test_strangers.py` | Only that bad roll calls were not logged |
| A relay on a stopped process's port | `test_relay.py` | It could take the model and close the run: see [relay-and-tls.md](relay-and-tls.md) |
| Another user (needs root to run) | `test_other_user.py` | Nothing |
| Files with good checksums | `test_files.py` | One bad page made the whole ledger unreadable |
| The secret, but no sense | `test_insiders.py` | Three crashes, a lasting stall, a stopped run, and 320 and 778 MB of growth |

[bugs.md](bugs.md) lists them. The wrong guess was that typed decoding is enough: all of the serious ones were well typed.

## Where to check

- **Ranges on the fields** (`core/bounds.py`), for what is nonsense in any state: NaN, a negative rank, a name of
  megabytes. The decoder enforces them, so the refusal is logged in one place and no handler can forget it. The risk is
  a real value out of range, which would cut a link again and again, so each range is far wider than need be.
- **Guards in the handlers**, for what is nonsense only here or now: a `Dismiss` that answers no `Knock`, a layout
  without its receiver, a second question before the first answer was read. These are ignored or hung up on, unlogged.
- **Not** catching exceptions around handlers. It would pass most of these tests, and leave a role running on a state
  that is half changed.

Random messages found the stopped run and one crash. The rest took attacks written from reading the code, since a
random slice almost never fits the model, and five questions are no flood.

## Callers that keep etcd waiting

Of 150 silent connections on each of etcd's ports, the peer port had dropped all within 10 s; the client port held all at
30 s, and logged none.

| Option | Verdict |
|---|---|
| A flag | Its keep-alive flags apply only after the handshake. |
| Clients on a Unix socket | Keepers must reach each other's members, to follow the leader and to rejoin. |
| A gate in the keeper | One more hop on every swap, and a paused keeper would take its member with it. Not tried. |
| The keeper borrows etcd's sockets, and shuts those that etcd has not written to for long | Chosen at first, as it is on no path. Since removed: see below. |
| Restart etcd when it has too many | Any stranger could then force elections at will. Not tried. |
| The keeper counts etcd's descriptors, logs a crowd, and advises a firewall | Chosen. |

Borrowing the sockets worked, but took a raw `pidfd_getfd` call that many containers forbid, and the offsets of `struct tcp_info`.
It also guessed from counters which connections were strangers', and twice guessed wrong: it cut idle links between members,
and it took a stranger for etcd's own gateway. That was too much risk to the store, for an attack that reads nothing.

## What is not defended

- **Plausible lies.** Whoever has the secret may stop the run, forge a block, or speak as a keeper. Telling those from
  the truth takes Byzantine agreement. A page of senseless rows is filed unopened, and then fails the audit.
- **etcd's ports, without a firewall.** The keeper logs a crowd, but silent
  connections to the client port stay. They can read nothing, but enough would use up etcd's descriptors.
- **Squatting delays a node.** An abstract socket's name is public, and another user can take it while its owner is
  down. Ranks and trainers send such a listener not one byte, but the feeder or stager cannot start until it has gone.
- `run.toml` and the launcher's logs are as readable as the umask makes them. They hold no secret.

## Whether the tests can fail

Each of these was planted in a copy, and failed the test that it should: obeying `Dismiss` on any link, no range on a
page's ranks, handing a ring to another user's socket, and ignoring `rank_weights`.

Three tests that their authors had changed after a failure were checked by someone else, in the same way.

| Test | Caught | Missed, and now caught |
|---|---|---|
| Running out of descriptors | A crash; never accepting again | A listener that spins |
| Our own pause times nobody out | Timeouts counted on the clock | |
| `stop` tells the next keeper | Returning early; telling only once (it hangs) | Not repeating the patience in a new term |
