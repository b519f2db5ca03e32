# Saying that a keeper is lost, and how many copies are left

## The problem

With one keeper of three dead for 40 s, or its disk full, the verdict was "Healthy". The next loss would stop the run, and nobody restarts a keeper that nobody is told of.
And "three keepers" said little: `headrace run` puts them on one machine, and a Slurm job on one file system.

## The design

Each keeper's heartbeat says where its directory is, which checkpoints it has, and what ails it. The leader answers from those, and copies the holders' places into the commit pointer with each segment, for readers of a run that is down. No decision rests on any of it.

| Option | Why not, or why |
|---|---|
| `status` asks every keeper | It shows what the reader reaches, and not what the leader does. It would also wait out a timeout for each dead keeper. |
| Record who stored the commit, in the commit | A commit is entered as soon as two have it, so it would say two for ever, whatever became of the third or of those two. |
| **Heartbeats** | Chosen. They already flow 20 times a second, and grow by about 60 bytes, and their pointer by about 50. |

A trouble is shown after 3 s, so that a pause of 2 s is no incident. `behind` catches what has no name, such as a link that works one way.

## Independence

| Evidence | Why not, or why |
|---|---|
| Addresses or host names | Containers and network namespaces on one machine have several. |
| The file system's id | Clones of one image share it, and NFS may give each client another. |
| **The boot's id, and the kind and source of the mount** | Chosen. |

Only local disks under different kernels are *shown* to be independent. One kernel, or one source of a network mount, shows the opposite. Anything else is unknown, so there are two figures, the least and the most.
Two virtual machines on one host, or two block devices on one array, look independent from inside. The guarantees say so.

Sharing a machine is shown, and is no incident: every `headrace run` would be "Degraded" for ever, and the word would be ignored.

**Not seen:** an etcd that is frozen beside a keeper that runs, and a keeper that has the latest checkpoint but is still fetching old segments.
