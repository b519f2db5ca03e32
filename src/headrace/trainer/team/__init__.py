"""A *team*: the trainers of one node that hold one replica between them. To the protocol it is one trainer.

Every teammate runs a whole `Trainer`, with its own state machine. Only the *captain* reads the link and the
clock, and it passes on all that it reads, so the machines take the same steps: they are in *lockstep*.
alone.py lists every place where teammates must agree, and is the team of a trainer that has none.
"""
