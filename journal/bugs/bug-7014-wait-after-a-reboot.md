# Bug 7014: two sound keepers wait for a third after a reboot

**How it showed.** Keeper 2's machine was destroyed, and the run went on. Then keeper 1's machine rebooted, with its disk intact. Keeper 0 never stopped, and had every commit. The two waited for keeper 2 until somebody ran `go-on`.

**Who found it.** Independent review and testing. The project had admitted it.

**Cause.** After a boot, nothing shows that a disk is not an old image of itself. So only one of the two logs is known to be current.

**The wait is needed.** Take a second story, with the same beginning:

1. As keeper 1 stops, an image of its disk is taken, and keeper 0 is cut off, with the stagers.
2. Keepers 1 and 2 are started again. They are a majority, so with a new stager they must commit.
3. Both die. Keeper 1 boots from the image, keeper 2 is late, and the cut heals.

Keepers 0 and 1, and every live process, now hold the same bytes and have heard the same messages as in the first story. To go on here erases commits, with only one bad disk, which is [bug 1007](bug-1007-rolled-back-file-system.md) again.
So any rule that goes on in the first story must either lose commits in the second, or wait at its step 2. None of these was built:

| Considered | Why not |
|---|---|
| Believe a keeper that never stopped, if the other's log ends where its own does | That holds in the second story too. |
| Believe it if all of its stagers know of nothing later | So does that. |
| Believe it if keeper 2's port has refused calls without a break | A destroyed machine refuses nothing, so this helps only where it is still up. And a firewall that rejects would pass for it. |
| Take keeper 2's vote away while it is absent, so that every quorum has keeper 0 | Step 2 then waits. If keeper 0 is the one that is destroyed, the two sound keepers never have a quorum again. |

**What did change.** The same wait came after any outage of over ten minutes, since a note of custody was believed no longer. That limit stood in for noticing a rollback. Where the note's counterfoil is on another file system, it is now a week.

**Cost.** One command after such a reboot, which `status` names. Nothing is lost by the wait but time.

**Checked by a second reader.** The argument holds only for separate disks. On a shared file system the missing keeper's log and marks are in sight, so the two cases can be told apart, and the keepers still wait. That has a fix left to try.

**That fix was worked through, and not built.** A directory in sight need not be the one in use. If keeper 2 has gone on from a copy on its own disk, its former directory has the right inode, member and addresses, and a log that ends early.
Believing it gives the second story's loss. Nor would it help the first story, where that directory is destroyed.

**Now a stated limit.** The behaviour has not changed, and [the guarantees](../../docs/reference/guarantees.md#what-cannot-be-detected) list it. What has changed is how long a run is exposed:
a lost keeper can be [replaced](../replacing-a-keeper.md) within seconds, and after that a reboot meets three keepers that answer. `tests/etcd/test_cold_start.py` has the wait after a reboot, and `go-on`.
