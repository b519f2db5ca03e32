# Stored runs open in every later release

## The problem

Most records are stored as lists, so a field could only be added at the end, and a dead one stayed for ever as `unused`. Readers of old forms were spread
over the code. Nothing tested a real old run: one of ef7119d with held-out steps was refused a resume, and one of 283ceb9 could not be exported.

## Records

| Option | |
|---|---|
| Keep placeholders | No cost to readers, but every record carries its history. |
| Rewrite the run at a resume | Segments name each other by digest, so the whole chain and the pointer would change on a majority of keepers at once. Readers would still need the old form. |
| **Each record says its format, and is upgraded as it is read** | Chosen. No file is rewritten, so there is no half-migrated state to recover from. |

`core/migrations.py` walks the wanted type, and skips every part in which nothing has changed. A table gives the former places of fields by name, so deleting
a field takes one line there. `tests/stored/test_places.py` fails, and prints that line, if it is forgotten.

## Held-out steps

Feeders and stagers draw them, and may see nothing but `run.toml`. Ranks never do. The leader cannot tell a feeder, which must decide before it has heard one.
Writing the draw into the user's `run.toml` would race with roles that start in any order. So `Run.open` takes it from the keepers' notes in sight, and it
is part of the links' key: a machine that would draw otherwise is refused until its `run.toml` has the line.

## What real old runs found

Each run in `tests/stored/packed` was made by its own commit, which also wrote down its fates, weights and moments.

- **Formats 3 and 4 gave one name, "member", to two draws.** I had copied d9f578cf's reader, which knew one. The audit of the format 3 run then failed, with
  "held out, yet in a gradient" from step 1,014. The format's number tells them apart, but a resume overwrites that, so the settings are written anew first.
- **283ceb9 took its checksums and digests another way,** which is why its checkpoints seemed damaged. Nothing that is digested today can match its record. So
  its resume loads the checkpoint into one trainer, and commits that as the next version, as [a retrain](retraining.md) does.
