# Bug K82: one hiccup is charged again at the decision

**Who found it.** The project's own documents: [the last checks](../last-checks.md).

**How it showed.** It was reasoned, and never seen in a run: a healthy node could miss rounds after one hiccup.

**The cause.** Within an overdue round a stager was charged only for how much later it had become. But the judgement at the decision charged it in full for any slice that it had not yet seen. Two charges reach the limit.

**The fix.** That judgement also takes off what the round has already charged (`SlowNodes.judge`).

**The test.** `test_a_hiccup_is_charged_once_though_one_of_its_slices_is_first_seen_at_the_decision`, in `tests/protocol/test_slow_nodes.py`.

**What it cost.** A slow node that holds a round up just once, and is no later at its end, is found a round later.

**What stays.** Among 512, a node that is 30 ms late in two rounds running is still sidelined for 32. That is [the rule for large grids](../slices-by-the-grid.md): those 60 ms cost the others about 60 gradients.
