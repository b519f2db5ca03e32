# Bug 2039: a namesake on another machine had a paused stager declared lost

**How it showed.** Two machines had one host name. One's stager paused for a few seconds while the other's joined, and was declared lost at once, with `lost_after_s = 30`.

**Who found it.** Independent testing.

**Cause.** A newcomer replaced a silent stager of the same name. `Member.node`, which has the address too, was made for this case and not used here.

**Fix.** Namesakes, and stagers that cannot be called, go by `Member.node`.

**What else was considered.** Feeders are also matched by name, but only to leave a silent one's demand out of an estimate. Nothing is declared lost by that.

**Cost.** A node that comes back with another address waits out `lost_after_s` before its earlier stager is written off.

**Test.** `test_a_namesake_on_another_machine_does_not_replace_a_paused_stager`.
