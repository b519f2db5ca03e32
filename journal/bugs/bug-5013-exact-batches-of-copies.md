# Bug 5013: exact batches were mostly copies

**How it showed.** With 16 members that each had their own attributes, every `exact` batch of 64 had about 12 different samples: 80% of the rows were copies.

**Who found it.** Independent review and testing.

**Cause.** The server counted the samples of all schemas as enough for a batch, which can have one schema for each kind. The rest was padding.

**Fix.** The buffer and the reservoir count their samples by shape (`stager/samples/shapes.py`). An exact batch waits until one shape for each kind has enough, and the shapes that have take turns.
It is made up from other samples of those shapes before any is repeated. A shape does not wait if waiting cannot fill it: its kind has gone on to other shapes for two periods, half of `max_age_s` has passed, the buffer is half full, or the stream has ended.
While a trainer waits so, its stager reports no stock to the intake meter, or the wait would pass for slow training and the load would be shed.

**Options that lost, on paper.** To pad whatever is overdue needs no rule about shapes that have ceased, but a member that puts one sample a step is always overdue before it has 64. To draw a batch and give it back if it is short needs no counts, but would do so at every arrival.

**Cost.** Up to a batch of each shape waits in the buffer, so it is trained on later. Each arrival and draw updates two dictionaries more.

**Test.** `tests/stager/test_shapes.py`. The case that first showed it now has no copy in 96 batches.

**Tried by a second tester.** Many shapes held under overload, with uneven members and with two stagers. But after `replace_weights` half of the rows were copies again, since undone samples were in neither count. They are now counted and drawn by shape too.
