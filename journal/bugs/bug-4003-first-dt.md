# Bug 4003: every sample had the first step's `dt`

**How it showed.** A writer halved `dt` at each iteration, and the trainer read 1.0 for all. Through the plugin each rank kept the `dt` of its own first block, so ranks that a beam reached at different steps never shared a batch.

**Who found it.** Independent review and testing.

**Cause.** The bridge and the plugin each read a kind's attributes once, and afterwards compared only the units.

**Fix.** Both read them at every step (`bridge/description.py`, `clients/adios2/description.cpp`). One that has changed reads `None` from then on, and the log says to name it among `scalars`. The rank writes the kind's schema into its ring again, and the feeder pairs steps whatever their attributes. A plugin's rank also follows the steps in which it puts nothing, so that all ranks come to the same attributes.

**Options.**

| | |
|---|---|
| Give each step its own attributes | With an adaptive `dt` no batch would mix two steps, and the ring has room for only 1 MB of schemas. |
| Stop at any change, as for a unit | It would end every writer that has a `time` attribute, which no loop reads. |
| Never pass `dt` on | The guide promises it, and mostly it is steady. |
| **`None` once it has changed** | Chosen. An attribute costs at most one more schema. |

**Wrong guesses.** The plugin first took ADIOS2's table of attributes for a hash table, and its check of the layout refused to open. It is an ordered map, so an iteration's attributes are found without looking at the earlier ones. And the bridge's warnings were thought to reach its log. They went into the file that captures SST's output, for as long as a stream was open; `VerboseLog` now moves the log's handler too.

**The same elsewhere.** The note for a rank's next bridge was written only when a unit changed, so that bridge inherited an old `dt`. It is now written at any change. And a `dt` may change while no bridge is there, just as a unit may. So without `fixed_units` a restarted bridge now withholds every attribute that it has not heard itself. A change in a step that the writer's full queue discards was feared lost too, but in a trial it arrived with the next step.

**Cost.** A loop that computes with a changing attribute now fails on `None`. The steps before a change and after it are in different batches. The plugin reads a step's attributes at each step, through one more of ADIOS2's undeclared functions, which it checks as it opens. A whole `EndStep` took 0.5 ms of processor time in the 2,000th iteration of a series with 100 attributes in each, and 13 ms with 5,000 attributes.

**Test.** The cases "an attribute that changes" and "attributes that keep coming" of `tests/plugin/twins.py`, which `test_twins.py` runs through the bridge and the plugin. Also `test_a_rank_follows_the_attributes_of_steps_in_which_it_puts_nothing` and `test_a_note_has_the_latest_of_any_attribute`.
