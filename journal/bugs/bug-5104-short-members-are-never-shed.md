# Bug 5104: members that put once were never shed

**Who found it.** Independent review and testing.

**How it showed.** At 26 times the load the keep rate stayed at 1, and the first sixth of the members gave all the fresh samples.

**Cause.** A rank had no demand before its second step, and none after its end. With a demand of 0 nothing steered.

**Fix.** A new rank takes the berth of one that has gone, and carries on its rhythm (`feeder/node_demand.py`). Each sixth of the members now gives 16 to 18%. That also covers members that put all their steps at once, and a program that opens a `Producer` for each output. See [the design](../keep-rate-in-samples.md).

**Test.** `tests/producer/test_node_demand.py`, and `tests/simulator/test_traffic.py`.

**Cost.** A feeder measures each put twice, in samples and in bytes. That was not timed.
