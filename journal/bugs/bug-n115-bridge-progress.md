# Bug N115: a bridge that could not note its progress only warned

**How it showed.** By the code, its successor could then put the same steps again.

**Who found it.** The project's own documents.

**Cause.** `Progress.begin` went on without its note.

**Fix.** It raises before the step is put.

**Cost.** A bridge that can write neither beside the stream nor in the run's directory stops. The note is written in place, so a disk that fills later does not usually stop it.

**Test.** `test_no_step_is_put_whose_progress_cannot_be_noted`.
