----------------------------- MODULE Agreement -----------------------------
(* How a version's digest gets on record: protocol/round/vote.py and protocol/replica/repeats.py.

   Two computations must agree: those of two nodes, or two by one replica, which repeats its step from a copy.
   One node may get one version wrong, on any of its replicas and in either computation, but not in both.
   So a state is only right or wrong, and its digest is the state itself.

   A replica may keep a copy or not, may repeat at any time, and the leader may abandon a vote at any time.
   That covers every timer and every size of run. A behaviour ends at its restore.

   Each guard of the protocol is written Guard("name", condition). Planting the bug of that name removes it. *)
EXTENDS Integers, FiniteSets

CONSTANTS Replicas, MaxVersion, Bug

VARIABLES version,  \* the latest that is decided
          record,   \* in etcd: each version's digest, or "unknown"
          vote,     \* in the leader's memory: the latest version's digest, "unknown" or "abandoned"
          commit,   \* the latest version that is committed
          replica,  \* `copy` is its state at the version before, or "none"
          living,
          fault,    \* which node goes wrong, at which version, and in which computation
          restored

Guard(name, condition) == Bug = name \/ condition
Node(r) == (r + 1) \div 2
Current == {r \in living : replica[r].version = version}
IsOnRecord(r) == replica[r].state = record[replica[r].version]
Holding(v, state) == [version |-> v, state |-> state, copy |-> "none", repeated |-> FALSE]
Results(r, v, base, time) == IF fault = <<Node(r), v, time>> THEN {base, "wrong"} ELSE {base}

Init ==
    /\ version = 0 /\ record = [v \in 0..MaxVersion |-> IF v = 0 THEN "right" ELSE "unknown"]
    /\ vote = "right" /\ commit = 0 /\ living = Replicas /\ restored = FALSE
    /\ replica = [r \in Replicas |-> Holding(0, "right")]
    /\ fault \in {Node(r) : r \in Replicas} \X (1..MaxVersion) \X {"first", "second"}

Apply(r) ==
    LET me == replica[r] IN
    /\ me.version < version /\ Guard("steps_from_an_outvoted_state", IsOnRecord(r))
    /\ \E state \in Results(r, me.version + 1, me.state, "first"), copy \in {"none", me.state} :
           replica' = [replica EXCEPT ![r] = [Holding(me.version + 1, state) EXCEPT !.copy = copy]]

PutBack(r) ==
    /\ replica[r].copy # "none"
    /\ replica' = [replica EXCEPT ![r] = Holding(@.version - 1, @.copy)]

Repeat(r) ==
    LET me == replica[r] IN
    /\ me.copy # "none" /\ ~me.repeated
    /\ \E state \in Results(r, me.version, me.copy, "second") :
           IF Guard("ignores_a_second_result", state = me.state)
           THEN replica' = [replica EXCEPT ![r].repeated = TRUE]
           ELSE PutBack(r)

Load(r) ==
    \E donor \in living \ {r} :
        /\ replica[donor].version >= replica[r].version /\ Guard("counts_a_snapshot_as_a_vote", IsOnRecord(donor))
        /\ replica' = [replica EXCEPT ![r] = Holding(replica[donor].version, replica[donor].state)]

Count ==
    \E r, other \in Current :
        /\ vote = "unknown" /\ replica[other].state = replica[r].state
        /\ \/ Guard("trusts_one_computation", replica[r].repeated)
           \/ r # other /\ Guard("trusts_one_node", Node(r) # Node(other))
        /\ vote' = replica[r].state /\ UNCHANGED <<version, record, commit, restored>>

Abandon == vote = "unknown" /\ vote' = "abandoned" /\ UNCHANGED <<version, record, commit, restored>>

TakeOver == vote' = record[version] /\ UNCHANGED <<version, record, commit, restored>>

\* One swap, which may decide the next version too.
Record ==
    /\ vote \in {"right", "wrong"} /\ record' = [record EXCEPT ![version] = vote]
    /\ \/ UNCHANGED <<version, vote>>
       \/ version < MaxVersion /\ version' = version + 1 /\ vote' = "unknown"
    /\ UNCHANGED <<commit, restored>>

Unsaved == {replica[r].version : r \in {r \in living : IsOnRecord(r)}} \ 0..commit

Commit == commit' \in Unsaved /\ UNCHANGED <<version, record, vote, restored>>

Restore ==
    /\ vote = "abandoned" /\ Unsaved = {}
    /\ Guard("restores_past_a_copy", \A r \in Current : replica[r].copy = "none")
    /\ restored' = TRUE /\ UNCHANGED <<version, record, vote, commit>>

Next ==
    /\ ~restored
    /\ \/ (Count \/ Abandon \/ TakeOver \/ Record \/ Commit \/ Restore) /\ UNCHANGED <<replica, living>>
       \/ /\ \E r \in living : \/ (Apply(r) \/ Repeat(r) \/ PutBack(r) \/ Load(r)) /\ UNCHANGED living
                               \/ living' = living \ {r} /\ UNCHANGED replica
          /\ UNCHANGED <<version, record, vote, commit, restored>>
    /\ UNCHANGED fault

-----------------------------------------------------------------------------
(* The invariants, numbered as in docs/protocol.md. *)

I3_NoWrongStateOnRecord == \A v \in 0..MaxVersion : record[v] # "wrong"

I20_ACopyLosesOneStep == restored /\ (\E r \in Current : replica[r].copy # "none") => commit = version - 1
=============================================================================
