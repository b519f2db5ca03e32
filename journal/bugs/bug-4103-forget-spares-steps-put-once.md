# Bug 4103: `forget` spared steps that were put only once

**How it showed.** A solver went back two steps inside a blow-up of 30. The command said that all were forgotten, and 832 samples of the 26 later steps stayed.

**Who found it.** Independent review and testing.

**Cause.** A life was spared whole if it overlapped an earlier one anywhere.

**Fix.** It is spared only up to the furthest step of the earlier ones. A second order takes the rest, as far as it has been put.

**Test.** `test_only_steps_that_were_repeated_are_spared`. The outside check's judge of `forgotten` took a whole repeat for spared, and now takes only its repeated steps.

**Cost.** A user who names more steps than the bad attempt reached now loses those of the repeat too, as the command says.
