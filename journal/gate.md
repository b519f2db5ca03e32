# The gate: guarding ports that other libraries open

**The problem.** PyTorch and ADIOS2's SST listen on TCP, ask a caller for nothing, and take no socket from their user: [bug 6003](bugs/bug-6003-teams-ports.md) and [bug 6004](bugs/bug-6004-ssts-ports.md).

## Options

Only the last was built. The others were ruled out by reading.

| | Why not |
|---|---|
| A network namespace for the team or the writer | A trainer finds its stager by an abstract socket, which belongs to the namespace, and users' scripts need the network. A writer spans nodes. |
| Closing Gloo's ports once the team is connected | They are open until then, and again for each group that the script makes later. |
| A backend of our own, over Unix sockets | It would have to do all of Gloo's collectives, and leaves NCCL, `torchrun` and SST as they are. |
| A seccomp filter, with a supervisor | It bars programs that are setuid, and the simulation's calls fail when the supervisor dies. |
| A secret as a connection's first bytes | The writer would have to wait for them, which is the bug. And a rank with no gate would take them for SST's. |
| **Standing in for `accept`, `listen` and `connect`** | Chosen: one rule for all four libraries, and nothing on the path of the data. |

## What it took

- **Callers on this machine** are told apart by the kernel's `sock_diag`. A closed socket has no user, and for a far one the kernel may name a local listener, so both are refused.
- **Callers from other machines** sign TCP's handshake, with `TCP_MD5SIG`. The kernel ignores all others, so they cost the writer nothing. Signing every packet would put MD5 on the path of the data, so both ends drop the key after one byte.
- **A rank may lack the gate,** and the bridge cannot know which. So it makes a signed call and a plain one at once, of which just one is answered.
- **The bridge's own ports** are on loopback. Were they signed, a rank with no gate would wait minutes for an answer. Refused at once, it replies on the bridge's own connection, as SST does for a reader behind NAT.
- **SST cannot be told "no".** After one failed `accept` it never listens again, and it never closes a connection that sent no greeting. At first it was given, in place of a stranger, a socket pair that greeted it and hung up.
  A tester then killed the simulation with 1,500 quick calls: SST closes more slowly than it accepts, and aborts at descriptor 1,024. Now it gets a number that is no descriptor, fails to set `SO_LINGER`, and forgets the call.
- **A guarded caller reaches its own machine by loopback,** where it needs no key. The same tester found that a second run's bridge there waited without end.
- **One `torchrun` over several nodes is refused.** PyTorch dials without blocking, and over IPv6, which the signed call does not do.
- **Only those libraries' calls are touched,** as the return address shows, so a simulation's MPI and a script's own servers work as before. SST is known by a message in its text, since openPMD-api links it in.

It does nothing against somebody who can read or alter packets. SST has no encryption, whatever `tls` says.

## A bridge refuses a writer that the gate does not protect

This ends bugs 6004 and N71, and makes declared limits of N55, N56 and N72. A writer that was started by hand had open ports, and nothing said so. One with ADIOS2 linked in could be crashed by a bridge that died as it joined, even by the bridge's own `silence_s`.

The bridge must know before it calls, since the call is what does the harm.

| How to know | |
|---|---|
| Knock at the writer's port without the key | That is the very call that stalls a writer with no gate. |
| Read the writer's `/proc/PID/maps` | It may be on another node. |
| A line in the contact file | Every other reader parses that text. |
| A file beside it | It may be an earlier writer's, and somebody must remove it. |
| **Two bits of the contact file's mode** | Chosen. SST renames that file into place, so the gate sets them just before. One says that the ports are guarded, and one that the gate has found SST's handlers for a join. |

Without the first the bridge refuses. Without the second it refuses unless `may_block_writer` is set, and then `silence_s` does not cover the joining. To drop that bound for every writer was the plan, but a protected one loses nothing by it.

**Left:** only the writer's first rank makes the file, so another that lacks `LD_PRELOAD` is not seen. And a paused bridge blocks any writer, inside SST. Only the plugin keeps the 500 ms.
