"""A deterministic simulator: the production state machines, on a made-up network, clock, store and disk.

    world, network, memory, storage   what the machines are handed in place of the real thing
    simulation, model, training       the user's side: ranks that put, trainers that step
    site                              a whole run, wired as each role's service.py wires it
    scenario, faults                  all that is drawn from the seed
    truth, checks                     what really happened, and each promise held against it
    story                             faults, then healing, progress and a clean end

Run `python -m tests.simulator --seeds 0:100`, and `--seeds 7:8 --trace` to read one.
"""
