# Bug 4014: the bridge silently left out a complex constant, and `axisLabels`

**How it showed.** Samples lacked `E/y`, and their attributes lacked the labels. No log said so.

**Who found it.** Independent review and testing. The project's own documents had the labels (N25).

**Cause.** SST carries no complex attribute, and a constant was known only by its `value`. For a list of strings SST gives one empty string, which the bridge dropped.

**Fix.** A component with a `shape` and no `value` is refused by name. An attribute whose value was lost reads `None`, and the log names it.

**Cost.** A stream with such a constant must write it as an array, or leave it out of `take`.

**Test.** `test_a_wrong_stream_is_refused_and_nothing_is_half_put` and `test_a_window_in_fortran_order_lists_its_fastest_axis_first`, in `tests/bridge`.

**What is left.** Under SST's default settings no reader can have the labels: in ADIOS2 2.12.1, `SstWriter::MarshalAttributes` sends the empty single value of a list of strings, so they never leave the writer.
Two of the writer's settings were tried. With `MarshalMethod = BP` they reach the trainer, and the guide now says so. With `UseOneTimeAttributes` they do too, but a step then has only the attributes that were written in it,
and the bridge refused an openPMD series after its first iteration. The plugin delivers them.

**Then a refusal.** `None` told a script nothing, and `attributes.get("axisLabels") or default` went on with a guess.

| Option | |
|---|---|
| Refuse the stream | Every openPMD mesh has labels, and few loops read them. |
| Have the gate choose `BP` | Not tried. It cannot reach openPMD-api's wheel, and `BP` cannot carry all streams. |
| **Leave the attribute out, and raise when it is asked for** | As for a bridge that joined late. The sentence names `MarshalMethod`. A text that was written empty looks the same, and raises too, unless the writer has `BP`. |

**A wrong entry.** The list of bugs also had `long double` attributes as lost. They are not: single ones and lists arrive through SST's default marshalling as the nearest doubles, and a test now holds that.
