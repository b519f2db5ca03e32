# 2136: of two runs that start together, one loses its whole simulation

**Found** by independent testing. Two runs from `headrace init`, both with port 7400, were launched with `&`. One keeper never got its port, and that run used none of 3,200 samples.

**Cause.** A launcher moves its keepers if their ports are taken, but it looked a second or two before any keeper bound them.

**Fix.** It also claims each port, by an abstract socket that lasts as long as the launch. The launcher that fails to do so moves.

**Left.** A program other than a launcher can still take a port in those seconds. The simulation does not wait for a keeper, since it must run whatever the training does.

**Test.** `tests/cli/test_taken_ports.py`. **Cost:** the second launcher starts 5 s later, as it does for any taken port.
