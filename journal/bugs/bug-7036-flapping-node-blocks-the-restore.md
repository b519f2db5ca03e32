# Bug 7036: a node that keeps pausing briefly blocks a restore

**How it showed.** All training nodes restarted, and one's stager was stopped for 0.3 s in each 0.7 s. No version came in 100 s.

**Who found it.** Independent testing.

**Cause.** A silent node is taken to hold any version, and its wait begins anew after each answer. A restore needs a whole second with no such node.

**No fix was tried.** The plain one is to believe its last status, that its trainers are blank. But one may have loaded a snapshot since, from a donor that has died, and a restore would then undo what it holds.
A fix would believe that status only if the leader has named no donor for the node since, and must cover `lost_nodes` too.

**Test.** `tests/protocol/test_flapping_node.py`.

**Ended** by believing the node's last word: see [the entry](../unchecked-steps.md).
