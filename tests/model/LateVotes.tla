----------------------------- MODULE LateVotes -----------------------------
(* The vote that stays open on a version which only one replica has computed: protocol/log/late_votes.py.

   Recovery.tla lets a commit or a restore come at any time. This says what follows from when they do come.
   At most one step goes wrong, so a state is only right or wrong, and its digest is the state itself. A commit
   that stops waiting, as no second replica came in time, is marked, and nothing is promised after it.

   Each guard of the protocol is written Guard("name", condition). Planting the bug of that name removes it. *)
EXTENDS Integers, FiniteSets

CONSTANTS Replicas, MaxVersion, Bug

VARIABLES version,    \* the latest that is decided
          record,     \* each version's digest, or "unknown"
          restored,   \* the latest version that restores a checkpoint, or 0
          commit,     \* the latest, and whether it overrules the record
          unchecked,  \* in the leader's memory
          seconded,   \* in the log state: the unchecked versions that two replicas have been heard to back
          replica,    \* `loaded` is the last version that it took without computing it
          history     \* for the invariants: whether there has been a "misstep", "restore", "lone commit"
                      \* or "lost majority"

vars == <<version, record, restored, commit, unchecked, seconded, replica, history>>

Guard(name, condition) == Bug = name \/ condition
Max(set) == CHOOSE a \in set : \A b \in set : a >= b
Min(set) == CHOOSE a \in set : \A b \in set : a <= b
Saved == Max({commit.version, restored})
IsOnRecord(r) == replica[r].state = record[replica[r].version]
IsOverruled == commit.overrules /\ restored < commit.version

Init ==
    /\ version = 0 /\ record = [v \in 0..MaxVersion |-> IF v = 0 THEN "right" ELSE "unknown"]
    /\ restored = 0 /\ commit = [version |-> 0, state |-> "right", overrules |-> FALSE]
    /\ unchecked = {} /\ seconded = {} /\ history = {}
    /\ replica = [r \in Replicas |-> [version |-> 0, state |-> "right", loaded |-> 0]]

Apply(r) ==
    /\ restored <= replica[r].version /\ replica[r].version < version /\ IsOnRecord(r)
    /\ \/ replica' = [replica EXCEPT ![r].version = @ + 1] /\ UNCHANGED history
       \/ /\ "misstep" \notin history /\ history' = history \cup {"misstep"}
          /\ replica' = [replica EXCEPT ![r].version = @ + 1, ![r].state = "wrong"]
    /\ UNCHANGED <<version, record, restored, commit, unchecked>>

\* From a peer or, after a restore, from the checkpoint.
Load(r) ==
    \E v \in {restored} \cup {replica[d].version : d \in {d \in Replicas \ {r} : IsOnRecord(d)}} :
        /\ v >= restored /\ v >= replica[r].version
        /\ replica' = [replica EXCEPT ![r] = [version |-> v, state |-> record[v],
                                              loaded |-> IF Bug = "counts_a_copy_as_a_vote" THEN @.loaded ELSE v]]
        /\ UNCHANGED <<version, record, restored, commit, unchecked, history>>

\* Any one replica may settle it, which covers every timer and every cut.
Vote(r) ==
    LET backers == {o \in Replicas : replica[o].version = version /\ replica[o].state = replica[r].state} IN
    /\ record[version] = "unknown" /\ r \in backers
    /\ record' = [record EXCEPT ![version] = replica[r].state]
    /\ unchecked' = IF Guard("closes_a_lone_vote", Cardinality(backers) >= 2) THEN unchecked ELSE unchecked \cup {version}
    /\ UNCHANGED <<version, restored, commit, replica, history>>

Decide ==
    /\ version < MaxVersion /\ \E r \in Replicas : replica[r].version = version /\ IsOnRecord(r)
    /\ version' = version + 1
    /\ UNCHANGED <<record, restored, commit, unchecked, replica, history>>

Backers(first, last) ==
    {r \in Replicas : /\ replica[r].loaded < first /\ last <= replica[r].version
                      /\ Guard("counts_a_dissenter", replica[r].version > last \/ IsOnRecord(r))}

IsChecked(v) ==
    LET open == {u \in unchecked : u <= v} IN
    IF open = {} THEN TRUE
    ELSE Cardinality(Backers(IF Bug = "checks_only_the_last" THEN Max(open) ELSE Min(open), Max(open))) >= 2

Commit(r) ==
    LET v == replica[r].version IN
    /\ v > Saved /\ IsOnRecord(r) /\ Guard("goes_on_after_an_overruling", ~IsOverruled)
    /\ commit' = [version |-> v, state |-> replica[r].state, overrules |-> FALSE]
    /\ unchecked' = {u \in unchecked : u > v}
    /\ history' = IF Guard("commits_a_lone_step", IsChecked(v)) THEN history ELSE history \cup {"lone commit"}
    /\ UNCHANGED <<version, record, restored, replica>>

Dissents(v) == {r \in Replicas : /\ replica[r].version = v /\ ~IsOnRecord(r)
                                 /\ Guard("disputes_an_unknown_digest", record[v] # "unknown")}
Backing(v) == Max({Cardinality(Backers(v, v)), IF v \in seconded /\ Bug # "forgets_a_late_vote" THEN 2 ELSE 0})
IsDisputed(v) == Dissents(v) # {} /\ Cardinality(Dissents(v)) >= Backing(v)
HasMajority(v) == Cardinality(Dissents(v)) > Max({1, Backing(v)})

\* A backer that loads a snapshot is gone from the statuses, just as a dead one is.
Remember ==
    /\ seconded' = {v \in unchecked : v \in seconded \/ Cardinality(Backers(v, v)) >= 2}
    /\ UNCHANGED <<version, record, restored, commit, unchecked, replica, history>>

\* The replicas that dissent all have one state, as there are only two.
Overrule(r) ==
    LET v == replica[r].version IN
    /\ v \in unchecked /\ v > Saved /\ ~IsOverruled /\ r \in Dissents(v)
    /\ Guard("overrules_in_a_tie", HasMajority(v))
    /\ commit' = [version |-> v, state |-> replica[r].state, overrules |-> TRUE]
    /\ unchecked' = {u \in unchecked : u > v}
    /\ history' = IF IsChecked(v - 1) THEN history ELSE history \cup {"lone commit"}
    /\ UNCHANGED <<version, record, restored, replica>>

Restore ==
    LET majority == ~IsOverruled /\ \E v \in unchecked : v > Saved /\ HasMajority(v)
        upheld == ~IsOverruled /\ \A v \in unchecked : IsDisputed(v) => v \in seconded /\ Cardinality(Dissents(v)) < 2 IN
    /\ version < MaxVersion
    /\ IsOverruled \/ \E v \in unchecked : IsDisputed(v)
    /\ Guard("takes_a_majority_for_a_tie", ~majority)
    /\ version' = version + 1 /\ restored' = version + 1 /\ record' = [record EXCEPT ![version + 1] = commit.state]
    /\ unchecked' = {} /\ history' = history \cup {"restore"} \cup IF majority \/ upheld THEN {"lost majority"} ELSE {}
    /\ UNCHANGED <<commit, replica>>

\* The record says which votes two replicas settled, so a new leader changes nothing. But an older run's does not.
TakeOver ==
    /\ unchecked' = IF Bug = "trusts_an_earlier_term" THEN {} ELSE Saved + 1..version
    /\ UNCHANGED <<version, record, restored, commit, replica, history>>

Step == Decide \/ Restore \/ TakeOver \/ \E r \in Replicas : Apply(r) \/ Load(r) \/ Vote(r) \/ Commit(r) \/ Overrule(r)
Next == Remember \/ (Step /\ seconded' = seconded \cap unchecked')

-----------------------------------------------------------------------------

I3_CheckedCommitsAreRight == "lone commit" \notin history => commit.state = "right"

I20_MajorityIsKept == "lost majority" \notin history

P4_NoNeedlessRestore == "restore" \in history => "misstep" \in history
=============================================================================
