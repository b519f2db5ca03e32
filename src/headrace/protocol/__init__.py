"""The decisions of the leader, the stagers and the replicas, as pure state machines.

docs/protocol.md specifies them, and invariants.py checks a running system against it. A machine's `step`
takes an event and the time, and returns a list of effects. It reads no clock, opens no link and never looks
inside a buffer: a shell in `keeper/`, `stager/` or `trainer/` gathers the events and carries out the effects.

A gradient passes through these, in order:

    replica/    a trainer computes and submits it, and its stager keeps track of what that trainer owes
    round/      the stagers sum it, and the leader decides which sums make a version
    log/        the leader makes that version durable, by a compare-and-swap

These keep a run going through faults, and end it:

    recovery/   checkpoints, restores, and catching up from a peer
    run/        which stagers are members; draining and closing
"""
