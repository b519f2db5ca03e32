# Bug K34: a leaving stager lost what took over `lost_after_s`

**Who found it.** The project's own documents.

**How it showed.** A stager that got SIGTERM ended after 5 s, however much was still on its way.

**Cause.** Leaving took its time from the failure detector.

**Fix.** It [goes on while anything moves](../bequests-with-receipts.md). Drops that no keeper is there to record are still `lost`.

**Cost.** A large reservoir takes longer to leave.

**Test.** `test_a_bequest_goes_on_for_as_long_as_it_moves`, in `tests/protocol/test_farewell.py`.
