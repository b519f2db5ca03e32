# Bug 116: a keeper cloned from another never voted

**How it showed.** Keeper 2's directory was replaced with a copy of keeper 1's. The run resumed, but stopped when keeper 0 was killed.

**Who found it.** Independent review and testing.

**Cause.** The copy's etcd started under keeper 1's member id, and nothing compared that with the cluster's list.

**Fix.** A keeper notes whose log it has (`storage/etcd/custody.py`), and treats another's as none. The roll call counts one log for each member id. And a running member whose id is not the one listed for its address
is ended. In each case the keeper joins as a new member.

**Test.** `test_a_copy_of_another_keepers_directory_joins_as_a_new_member`, in `tests/etcd/test_cold_start.py`.
