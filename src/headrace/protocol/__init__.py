"""The decisions of rounds and commits, as pure state machines. docs/protocol.md has their invariants.

Each machine has one method, `step(event, now)`, which returns a list of effects. It reads no clock, opens no
link and never looks inside a buffer: a shell in `keeper/` or `stager/` gathers the events and carries out the
effects.

    round.py          the leader: which partial sums make a version, and when it is decided
    partial_sums.py   a stager: which of its trainers' gradients are summed together
    allreduce.py      a stager: where each slice goes, and when it is summed
    checkpoint.py     the leader: from asking donors for a state's shares to having it on two disks
"""
