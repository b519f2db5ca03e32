------------------------------ MODULE Recovery ------------------------------
(* What lies between rounds: the vote on a version's digest, replicas, commits, restores, terms and
   a corrected model's fresh start.

   Round.tla has the inside of a round. Here it is one step, which needs one replica with the agreed digest.
   A state is the set of the updates that made it, with a mark if it went wrong, and a digest is the state
   itself. The vote, which Agreement.tla has, goes to a wrong state only if that is computed twice, which is
   a second fault. A restore may begin at any time. That covers every timer.

   Each guard of the protocol is written Guard("name", condition). Planting the bug of that name removes it. *)
EXTENDS Integers, Sequences, FiniteSets

CONSTANTS Replicas, MaxVersion, MaxCommits,
          Faults, MaxFaults,  \* which kinds of fault may happen, and how many in all
          Bug

VARIABLES log,       \* in etcd: the decision of each version from 1
          recorded,  \* in etcd: the latest version's digest, or None until that is known
          commits,   \* in etcd is only the last; version 0 is the first
          keepers,   \* by term; the last is in charge, and the others do not know that they are not
          replica,
          named,     \* for the invariants: each <<version, state>> that was recorded, built on, saved or copied
          moves,     \* for the invariants: each kind of step that a replica has made
          faults

etcd == <<log, recorded, commits>>
vars == <<etcd, keepers, replica, named, moves, faults>>

Guard(name, condition) == Bug = name \/ condition
Fault(kind) == kind \in Faults /\ faults < MaxFaults /\ faults' = faults + 1
FaultIf(condition, kind) == IF condition THEN Fault(kind) ELSE UNCHANGED faults

Term == Len(keepers)
Last(sequence) == sequence[Len(sequence)]

Fresh == {}
None == {-99}
Spoiled(state) == state \cup {-1}
NoSnapshot == [version |-> -1, state |-> None, copies |-> 0]
FirstWeights(v, n) == {-10 * n - v}  \* of a corrected model that would start the run afresh at version v, by fault n
IsFirst(snapshot) == \E n \in 1..MaxFaults : snapshot.state = FirstWeights(snapshot.version, n)

\* `version`, `recorded` and `commit` are its copy of etcd's head, and `entered` is the commit on its way there.
NewKeeper == [version |-> Len(log), recorded |-> recorded, commit |-> Last(commits), entered |-> Last(commits),
              voted |-> None, storing |-> NoSnapshot, restoring |-> NoSnapshot, swap |-> <<>>]

Init ==
    /\ log = <<>> /\ recorded = Fresh /\ commits = <<[version |-> 0, state |-> Fresh, copies |-> 2]>>
    /\ keepers = <<NewKeeper>>
    \* `state` is what it has, and `digest` what it believes that it has.
    /\ replica = [r \in Replicas |-> [version |-> 0, state |-> Fresh, digest |-> Fresh]]
    /\ named = {<<0, Fresh>>} /\ moves = {} /\ faults = 0

IsRestore(v) == v > 0 /\ log[v].restores >= 0
IsUntrained(v) == v = 0 \/ (v \in 1..Len(log) /\ log[v].restores = v)

\* A version's digest is on record in the head while it is the latest, and then in the next decision.
OnRecord(v) == IF v = Len(log) THEN recorded ELSE log[v + 1].base

-----------------------------------------------------------------------------
(* Replicas. *)

Intact(r) == replica[r].state = replica[r].digest

Apply(r) ==
    \E v \in 1..Len(log), right \in BOOLEAN :
        LET me == replica[r]
            state == IF right THEN me.state \cup {v} ELSE Spoiled(me.state \cup {v})
        IN  /\ ~IsRestore(v)
            /\ Guard("applies_out_of_turn", v = me.version + 1)
            /\ Guard("applies_to_another_state", me.digest = log[v].base) /\ Guard("applies_unchecked", Intact(r))
            /\ FaultIf(~right, "misstep")
            /\ replica' = [replica EXCEPT ![r] = [version |-> v, state |-> state, digest |-> state]]
            /\ named' = named \cup {<<me.version, me.state>>}
            /\ moves' = moves \cup {IF v = me.version + 1 THEN "step" ELSE "gap"}
            /\ UNCHANGED <<etcd, keepers>>

Corrupt(r) ==
    /\ Fault("corrupt") /\ replica' = [replica EXCEPT ![r].state = Spoiled(@)]
    /\ UNCHANGED <<etcd, keepers, named, moves>>

\* A stager gives a snapshot out only if the trainer has checked it, and its digest is the one on record.
CanDonate(r) ==
    /\ replica[r].version >= 0
    /\ Guard("donates_unchecked", Intact(r))
    /\ Guard("donates_off_the_record", replica[r].digest = OnRecord(replica[r].version))

\* From a peer or, after a restore, from the checkpoint. A replica that is behind or wrong starts again so.
Load(r) ==
    LET restored == {<<v, log[v].state>> : v \in {v \in 1..Len(log) : IsRestore(v)}}
        donated == {<<replica[d].version, replica[d].state>> : d \in {d \in Replicas \ {r} : CanDonate(d)}}
    IN  \E snapshot \in restored \cup donated :
        /\ Guard("loads_an_older_version", snapshot[1] >= replica[r].version)
        /\ replica' = [replica EXCEPT ![r] =
                        [version |-> snapshot[1], state |-> snapshot[2], digest |-> snapshot[2]]]
        /\ named' = named \cup {snapshot}
        /\ moves' = IF snapshot[1] < replica[r].version THEN moves \cup {"back"} ELSE moves
        /\ UNCHANGED <<etcd, keepers, faults>>

\* Its trainer dies, and another takes its place.
Crash(r) ==
    /\ Fault("crash") /\ replica' = [replica EXCEPT ![r] = [version |-> -1, state |-> None, digest |-> None]]
    /\ UNCHANGED <<etcd, keepers, named, moves>>

\* In place of a restore, it loads a checkpoint as the version that had that state, and then applies the updates
\* since. The leader's offer may be of any age, and so of any commit.
Replay(r) ==
    \E n \in 1..Len(commits), v \in 0..Len(log) :
        LET commit == commits[n] IN
        /\ "crash" \in Faults
        /\ Guard("replays_from_another_version", v = commit.version \/ (IsRestore(v) /\ log[v].restores = commit.version))
        /\ Guard("replays_behind_what_it_held", v >= replica[r].version)
        /\ replica' = [replica EXCEPT ![r] = [version |-> v, state |-> commit.state, digest |-> commit.state]]
        /\ named' = named \cup {<<v, commit.state>>}
        /\ moves' = IF v < replica[r].version THEN moves \cup {"back"} ELSE moves
        /\ UNCHANGED <<etcd, keepers, faults>>

-----------------------------------------------------------------------------
(* The keeper of term k. Whatever reaches etcd is one swap, which only the last term can win. *)

Deciding(k) == keepers[k].swap # <<>>
Agreed(k) == IF keepers[k].recorded # None /\ Bug # "votes_over_the_record" THEN keepers[k].recorded
             ELSE keepers[k].voted

Vote(k) ==
    \E r \in Replicas :
        /\ replica[r].version = keepers[k].version /\ (Agreed(k) = None \/ Bug = "votes_twice")
        /\ FaultIf(-1 \in replica[r].digest, "twice")
        /\ keepers' = [keepers EXCEPT ![k].voted = replica[r].digest]
        /\ UNCHANGED <<etcd, replica, named, moves>>

Record(k) ==
    /\ k = Term /\ recorded = None /\ keepers[k].voted # None
    /\ recorded' = keepers[k].voted /\ keepers' = [keepers EXCEPT ![k].recorded = keepers[k].voted]
    /\ named' = named \cup {<<Len(log), keepers[k].voted>>}
    /\ UNCHANGED <<log, commits, replica, moves, faults>>

Propose(k) ==
    /\ keepers[k].version < MaxVersion /\ ~Deciding(k)
    /\ Guard("plans_while_starting_afresh", keepers[k].entered.version <= keepers[k].version)
    /\ \E r \in Replicas : replica[r].version = keepers[k].version /\ replica[r].digest = Agreed(k) /\ Intact(r)
    /\ keepers' = [keepers EXCEPT ![k].swap = <<[restores |-> -1, base |-> Agreed(k), state |-> None]>>]
    /\ UNCHANGED <<etcd, replica, named, moves, faults>>

Decide(k) ==
    /\ Deciding(k) /\ k = Term
    /\ LET decision == keepers[k].swap[1] IN
        /\ log' = Append(log, decision) /\ recorded' = decision.state
        /\ named' = named \cup {IF decision.restores < 0 THEN <<Len(log), decision.base>>
                                ELSE <<Len(log) + 1, decision.state>>}
        /\ keepers' = [keepers EXCEPT ![k].version = @ + 1, ![k].recorded = decision.state, ![k].voted = None,
                                      ![k].swap = <<>>, ![k].restoring = IF decision.restores < 0 THEN @ ELSE NoSnapshot]
    /\ UNCHANGED <<commits, replica, moves, faults>>

IsNew(k, snapshot) ==
    /\ snapshot.version <= keepers[k].version
    /\ Guard("commits_an_older_version", snapshot.version > keepers[k].entered.version)
    /\ Guard("commits_an_undone_version", \A v \in 1..keepers[k].version : IsRestore(v) => snapshot.version > v)
    /\ Guard("commits_while_restoring", keepers[k].restoring = NoSnapshot)

TakeSnapshot(k) ==
    \E r \in Replicas :
        LET snapshot == [version |-> replica[r].version, state |-> replica[r].state, copies |-> 1] IN
        /\ Len(commits) <= MaxCommits /\ keepers[k].storing = NoSnapshot /\ keepers[k].entered = keepers[k].commit
        /\ CanDonate(r) /\ IsNew(k, snapshot)
        /\ keepers' = [keepers EXCEPT ![k].storing = snapshot]
        /\ UNCHANGED <<etcd, replica, named, moves, faults>>

\* A stager numbers a corrected model's first weights after the latest version that it has heard of.
TakeFirstWeights(k) ==
    \E v \in 1..keepers[k].version + 1 :
        /\ v <= MaxVersion /\ keepers[k].storing = NoSnapshot /\ keepers[k].entered = keepers[k].commit
        /\ Fault("correct")
        /\ keepers' = [keepers EXCEPT ![k].storing = [version |-> v, state |-> FirstWeights(v, faults + 1), copies |-> 1]]
        /\ UNCHANGED <<etcd, replica, named, moves>>

MayStartAfresh(k, snapshot) ==
    /\ Guard("starts_a_trained_run_afresh", IsUntrained(keepers[k].version))
    /\ Guard("starts_afresh_under_an_old_number", snapshot.version = keepers[k].entered.version + 1)
    /\ Guard("starts_afresh_while_deciding", ~Deciding(k))

\* A second keeper has synced the file. Much may have happened meanwhile, so the snapshot is judged again.
Enter(k) ==
    LET stored == [keepers[k].storing EXCEPT !.copies = IF Bug = "commits_one_copy" THEN 1 ELSE 2]
        isTaken == IF IsFirst(stored) THEN MayStartAfresh(k, stored) ELSE Guard("judges_a_snapshot_once", IsNew(k, stored))
    IN
    /\ keepers[k].storing # NoSnapshot
    /\ keepers' = [keepers EXCEPT ![k].storing = NoSnapshot, ![k].entered = IF isTaken THEN stored ELSE @]
    /\ UNCHANGED <<etcd, replica, named, moves, faults>>

\* The swap that commits first weights also makes their version, which restores itself.
Commit(k) ==
    LET commit == keepers[k].entered IN
    /\ commit # keepers[k].commit /\ Guard("commits_unfenced", k = Term)
    /\ commits' = Append(commits, commit) /\ named' = named \cup {<<commit.version, commit.state>>}
    /\ IF IsFirst(commit)
       THEN /\ log' = Append(log, [restores |-> commit.version, base |-> None, state |-> commit.state])
            /\ recorded' = commit.state
            /\ keepers' = [keepers EXCEPT ![k].commit = commit, ![k].version = @ + 1,
                                          ![k].recorded = commit.state, ![k].voted = None]
       ELSE keepers' = [keepers EXCEPT ![k].commit = commit] /\ UNCHANGED <<log, recorded>>
    /\ UNCHANGED <<replica, moves, faults>>

\* First the checkpoint is read, which takes time.
BeginRestore(k) ==
    /\ keepers[k].restoring = NoSnapshot /\ keepers[k].version \in 1..MaxVersion - 1 /\ Fault("restore")
    /\ ~IsUntrained(keepers[k].version)  \* such a version is its own commit
    /\ Guard("restores_past_a_commit", keepers[k].entered = keepers[k].commit)
    /\ keepers' = [keepers EXCEPT ![k].restoring = keepers[k].commit]
    /\ UNCHANGED <<etcd, replica, named, moves>>

EndRestore(k) ==
    LET commit == keepers[k].restoring IN
    /\ commit # NoSnapshot /\ ~Deciding(k)
    /\ \/ keepers' = [keepers EXCEPT ![k].restoring = NoSnapshot]  \* a replica has come back
       \/ /\ keepers[k].version < MaxVersion
          /\ keepers' = [keepers EXCEPT ![k].swap =
                            <<[restores |-> commit.version, base |-> None, state |-> commit.state]>>]
    /\ UNCHANGED <<etcd, replica, named, moves, faults>>

TakeOver ==
    /\ Fault("takeover") /\ keepers' = Append(keepers, NewKeeper)
    /\ UNCHANGED <<etcd, replica, named, moves>>

Next ==
    \/ \E r \in Replicas : Apply(r) \/ Corrupt(r) \/ Load(r) \/ Crash(r) \/ Replay(r)
    \/ \E k \in 1..Term : \/ Vote(k) \/ Record(k) \/ Propose(k) \/ Decide(k)
                          \/ TakeSnapshot(k) \/ TakeFirstWeights(k) \/ Enter(k) \/ Commit(k)
                          \/ BeginRestore(k) \/ EndRestore(k)
    \/ TakeOver

-----------------------------------------------------------------------------
(* The invariants, numbered as in docs/protocol.md, or after the promise that they are part of. *)

I3_OneStateAVersion == \A a, b \in named : a[1] = b[1] => a[2] = b[2]

P3_Gapless == moves \subseteq {"step"}

RECURSIVE History(_)
History(v) == {v} \cup IF IsUntrained(v) THEN {} ELSE History(IF IsRestore(v) THEN log[v].restores ELSE v - 1)

P4_CommitsLast ==
    \A n \in 1..Len(commits) :
        /\ commits[n].copies >= 2
        /\ \/ commits[n].version \in History(Len(log))
           \/ IsUntrained(commits[n].version) /\ n < Len(commits) /\ IsFirst(commits[n + 1])  \* replaced
        /\ n > 1 => commits[n].version > commits[n - 1].version

\* First weights take no number that an update or a restore has, and follow none.
C4_OnlyUntrainedStartsAfresh ==
    \A n \in 1..Len(commits) : IsFirst(commits[n]) => \A v \in 1..commits[n].version : IsUntrained(v)
=============================================================================
