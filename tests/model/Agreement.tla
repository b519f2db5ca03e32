----------------------------- MODULE Agreement -----------------------------
(* How a version's digest gets on record: protocol/round/vote.py and protocol/replica/repeats.py.

   Two computations must agree: those of two nodes, or two by one replica, which repeats its step from a copy.
   One node may get one version wrong, on any of its replicas and in either computation, but not in both.
   So a state is only right or wrong, and its digest is the state itself. Instead, the fault may strike the
   step's base, just after it was checked; or the moments, between two checks.

   A replica may repeat at any time, and the leader may abandon a vote at any time.
   That covers every timer and every size of run. A behaviour ends at its restore.

   Each guard of the protocol is written Guard("name", condition). Planting the bug of that name removes it. *)
EXTENDS Integers, FiniteSets

CONSTANTS Replicas, MaxVersion, Bug,
          Places    \* where the fault may strike: "first" or "second" computation, "base" or "moments"

VARIABLES version,  \* the latest that is decided
          record,   \* in etcd: each version's digest, or "unknown"
          vote,     \* in the leader's memory: the latest version's digest, "unknown" or "abandoned"
          commit,   \* the latest version that is committed
          saved,    \* what that checkpoint really holds
          replica,  \* `copy` is its state at the version before, or "none". `state` does not show `damaged` moments.
          living,
          fault,    \* which node goes wrong, at which version, and where
          restored

Guard(name, condition) == Bug = name \/ condition
Node(r) == (r + 1) \div 2
Current == {r \in living : replica[r].version = version}
IsOnRecord(r) == replica[r].state = record[replica[r].version]
Holding(v, state) == [version |-> v, state |-> state, copy |-> "none", repeated |-> FALSE, damaged |-> FALSE]
Really(r) == IF replica[r].damaged THEN "wrong" ELSE replica[r].state
Results(r, v, base, time) == IF fault = <<Node(r), v, time>> THEN {base, "wrong"} ELSE {base}

Init ==
    /\ version = 0 /\ record = [v \in 0..MaxVersion |-> IF v = 0 THEN "right" ELSE "unknown"]
    /\ vote = "right" /\ commit = 0 /\ saved = "right" /\ living = Replicas /\ restored = FALSE
    /\ replica = [r \in Replicas |-> Holding(0, "right")]
    /\ fault \in {Node(r) : r \in Replicas} \X (1..MaxVersion) \X Places

Apply(r) ==
    LET me == replica[r] IN
    /\ me.version < version /\ Guard("steps_from_an_outvoted_state", IsOnRecord(r))
    /\ \E base \in Results(r, me.version + 1, Really(r), "base") :
       \E state \in Results(r, me.version + 1, base, "first"), copy \in {"none", base} :
           /\ Guard("keeps_no_copy", copy # "none")
           /\ Guard("copies_unread_moments", copy = "none" \/ ~me.damaged)
           /\ replica' = [replica EXCEPT ![r] = [Holding(me.version + 1, state) EXCEPT !.copy = copy]]

Damage(r) ==
    /\ fault = <<Node(r), replica[r].version + 1, "moments">>
    /\ replica' = [replica EXCEPT ![r].damaged = TRUE]

PutBack(r) ==
    /\ replica[r].copy # "none"
    /\ replica' = [replica EXCEPT ![r] = Holding(@.version - 1, @.copy)]

Repeat(r) ==
    LET me == replica[r] IN
    /\ me.copy # "none" /\ ~me.repeated
    /\ Guard("repeats_from_an_unchecked_copy", me.copy = record[me.version - 1])
    /\ \E state \in Results(r, me.version, me.copy, "second") :
           IF Guard("ignores_a_second_result", state = me.state)
           THEN replica' = [replica EXCEPT ![r].repeated = TRUE]
           ELSE PutBack(r)

Load(r) ==
    \E donor \in living \ {r} :
        /\ replica[donor].version >= replica[r].version /\ Guard("counts_a_snapshot_as_a_vote", IsOnRecord(donor))
        /\ replica' = [replica EXCEPT ![r] = [replica[donor] EXCEPT !.copy = "none", !.repeated = FALSE]]

Count ==
    \E r, other \in Current :
        /\ vote = "unknown" /\ replica[other].state = replica[r].state
        /\ \/ Guard("trusts_one_computation", replica[r].repeated)
           \/ r # other /\ Guard("trusts_one_node", Node(r) # Node(other))
        /\ vote' = replica[r].state /\ UNCHANGED <<version, record, commit, saved, restored>>

Abandon == vote = "unknown" /\ vote' = "abandoned" /\ UNCHANGED <<version, record, commit, saved, restored>>

TakeOver == vote' = record[version] /\ UNCHANGED <<version, record, commit, saved, restored>>

\* One swap, which may decide the next version too.
Record ==
    /\ vote \in {"right", "wrong"} /\ record' = [record EXCEPT ![version] = vote]
    /\ \/ UNCHANGED <<version, vote>>
       \/ version < MaxVersion /\ version' = version + 1 /\ vote' = "unknown"
    /\ UNCHANGED <<commit, saved, restored>>

Unsaved == {r \in living : /\ replica[r].version > commit /\ IsOnRecord(r)
                           /\ Guard("saves_unread_moments", ~replica[r].damaged)}

Commit ==
    \E r \in Unsaved :
        commit' = replica[r].version /\ saved' = Really(r) /\ UNCHANGED <<version, record, vote, restored>>

Restore ==
    /\ vote = "abandoned" /\ Unsaved = {}
    /\ Guard("restores_past_a_copy", \A r \in Current : replica[r].copy = "none")
    /\ restored' = TRUE /\ UNCHANGED <<version, record, vote, commit, saved>>

Next ==
    /\ ~restored
    /\ \/ (Count \/ Abandon \/ TakeOver \/ Record \/ Commit \/ Restore) /\ UNCHANGED <<replica, living>>
       \/ /\ \E r \in living : \/ (Apply(r) \/ Repeat(r) \/ PutBack(r) \/ Load(r) \/ Damage(r)) /\ UNCHANGED living
                               \/ living' = living \ {r} /\ UNCHANGED replica
          /\ UNCHANGED <<version, record, vote, commit, saved, restored>>
    /\ UNCHANGED fault

-----------------------------------------------------------------------------
(* The invariants, numbered as in docs/protocol.md. *)

I3_NoWrongStateOnRecord == \A v \in 0..MaxVersion : record[v] # "wrong"

I3_NothingWrongIsKept == saved = "right" /\ (fault[3] # "base" => \A r \in Replicas : replica[r].copy # "wrong")

I20_ACopyLosesOneStep == restored /\ Current # {} => commit = version - 1
=============================================================================
