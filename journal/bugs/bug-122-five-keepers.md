# Bug 122: with five keepers, a commit was on only two

**How it showed.** Three of five keepers were up, and nothing trained: the only copies of the latest checkpoint were on the other two.

**Who found it.** A tester from outside, by reading.

**Cause.** Files counted as stored once two keepers had them, whatever their number. Repair soon makes more copies, so the others' disks had to be slow or full.

**Fix.** They count once a majority has them. Nothing changes for one keeper or three.

**Cost.** With five keepers a segment or a commit waits for the third fastest disk.

**Test.** `test_three_of_five_keepers_go_on_without_the_two_whose_disks_were_ahead`, in `tests/protocol/test_lagging_disks.py`.
