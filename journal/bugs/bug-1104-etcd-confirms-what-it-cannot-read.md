# Bug 1104: etcd confirmed a value that it could not read back

**How it showed.** A run whose orders to forget had grown to over 10 MB closed in good order. At its next start etcd ended again and again, with "wal: max entry size limit exceeded", on every keeper.

**Who found it.** Independent review and testing.

**Cause.** `max-request-bytes` was 16 MB, and etcd 3.4.23 reads no log entry of over 10 MB. A swap beyond 16 MB got an error that the client took for no answer, so each new leader tried it again, in silence.

**Fix.** etcd takes 8 MiB. The keeper measures a swap before it sends it, and ends with a sentence that names the largest key. Nothing was sent, so nothing confirmed is lost, and a launcher's limit on restarts ends the job.
3.5.6 is refused too, since it can refuse to start after a torn last record.

**Options.** Splitting a swap over several transactions would take any size, but the seal on the commit pointer relies on one revision for each swap. Resigning with an `error` in `status` would be cleared by the next leader's first read.

**Cost.** A state of 8 to 16 MB, which worked under etcd 3.5, is now refused. A log that already has such an entry still needs etcd 3.5.7 or later to be read.

**Test.** `tests/etcd/test_large_swaps.py`. `test_large_values_and_many_keys` had asserted that 12 MB are taken, and now sends 7.
