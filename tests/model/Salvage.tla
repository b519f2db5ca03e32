------------------------------ MODULE Salvage ------------------------------
(* What is committed before a restore, so that no more is undone than must be: protocol/recovery/checkpoint_schedule.py.

   Recovery.tla lets a restore begin at any time. This says how much is lost when one does: because those who
   held the latest version have died, or because a stop's deadline finds its vote short. Every step is right,
   so a state is only its version. A behaviour ends at its restore.

   A trainer whose gradient counts applies that update before it does anything else. One that is frozen just
   then is left out, and so is a restart of the stager that keeps a snapshot: both are what is left of bug 230.

   Each guard of the protocol is written Guard("name", condition). Planting the bug of that name removes it. *)
EXTENDS Integers, FiniteSets

CONSTANTS Replicas, MaxVersion, Bug

VARIABLES version,    \* the latest that is decided
          confirmed,  \* whether its digest is on record
          commit,     \* the latest version that is committed
          known,      \* the earlier versions whose digests the leader has seen, or read from the ledger
          keepsBase,  \* as the leader says in its assignments
          hasBase,    \* whether a stager has a snapshot of the version before the latest
          holds,      \* each replica's version
          doing,      \* each replica is "answering", "waiting" for the update that has its gradient, "busy" or "dead"
          restore     \* "none", or why it came: "deaths" or "deadline"

Guard(name, condition) == Bug = name \/ condition
Those(what) == {r \in Replicas : doing[r] = what}
Living == Replicas \ Those("dead")
IsHalf(some) == 2 * Cardinality(some) >= Cardinality(Living)
Current == {r \in Living : holds[r] = version}

\* The versions that are not saved, and that a trainer which answers has not got past.
Behind == {holds[r] : r \in Those("answering")} \cap (commit + 1)..(version - 1)

Init ==
    /\ version = 0 /\ confirmed = TRUE /\ commit = 0 /\ known = {} /\ keepsBase = FALSE /\ hasBase = FALSE
    /\ holds = [r \in Replicas |-> 0] /\ doing = [r \in Replicas |-> "answering"] /\ restore = "none"

Decide ==
    \E contributors \in SUBSET (Current \cap Those("answering")) \ {{}} :
        /\ confirmed /\ version < MaxVersion /\ Those("waiting") = {}
        /\ version' = version + 1 /\ confirmed' = FALSE /\ known' = known \cup {version}
        /\ keepsBase' = (Bug # "keeps_no_base" /\ ~IsHalf(contributors)) /\ hasBase' = FALSE
        /\ doing' = [r \in Replicas |-> IF r \in contributors THEN "waiting" ELSE doing[r]]
        /\ UNCHANGED <<commit, holds, restore>>

Apply(r) ==
    /\ doing[r] \in {"answering", "waiting"} /\ holds[r] < version
    /\ holds' = [holds EXCEPT ![r] = @ + 1] /\ doing' = [doing EXCEPT ![r] = "answering"]
    /\ hasBase' = (hasBase \/ (keepsBase /\ doing[r] = "waiting"))
    /\ UNCHANGED <<version, confirmed, commit, known, keepsBase, restore>>

Confirm ==
    /\ ~confirmed /\ Current # {} /\ IsHalf(Current)
    /\ confirmed' = TRUE /\ keepsBase' = FALSE /\ hasBase' = FALSE
    /\ UNCHANGED <<version, commit, known, holds, doing, restore>>

Turn(r) ==
    \E next \in {"answering", "busy", "dead"} :
        /\ doing[r] # "dead" /\ (doing[r] = "waiting" => next = "dead")
        /\ doing' = [doing EXCEPT ![r] = next]
        /\ UNCHANGED <<version, confirmed, commit, known, keepsBase, hasBase, holds, restore>>

\* The new leader has seen no earlier digest, and does not know how many had a gradient in the latest version.
TakeOver ==
    /\ known' = {} /\ keepsBase' = (Bug # "forgets_the_base_in_a_new_term" /\ ~confirmed)
    /\ hasBase' = (hasBase /\ keepsBase')
    /\ UNCHANGED <<version, confirmed, commit, holds, doing, restore>>

LookUp ==
    \E v \in Behind \ known :
        known' = known \cup {v} /\ UNCHANGED <<version, confirmed, commit, keepsBase, hasBase, holds, doing, restore>>

\* A state is committed only if its digest is known to be the one on record. The base's comes with the decision.
Laggards == Behind \cap known
Base == IF hasBase /\ commit < version - 1 THEN {version - 1} ELSE {}

Salvage ==
    \E v \in Laggards \cup Base :
        commit' = v /\ UNCHANGED <<version, confirmed, known, keepsBase, hasBase, holds, doing, restore>>

\* The logs may no longer have the updates that a laggard needs, so it is not waited for. A busy trainer is.
RestoreAfterDeaths ==
    /\ Current = {} /\ Those("waiting") = {}
    /\ Guard("restores_past_a_busy_trainer", \A r \in Those("busy") : holds[r] <= commit)
    /\ Guard("restores_before_the_lookup", Behind \subseteq known)
    /\ Guard("restores_past_a_laggard", Laggards = {})
    /\ restore' = "deaths" /\ UNCHANGED <<version, confirmed, commit, known, keepsBase, hasBase, holds, doing>>

RestoreAtTheDeadline ==
    /\ ~confirmed /\ ~IsHalf(Current) /\ Those("waiting") = {}
    /\ Guard("restores_past_the_base", Base = {})
    /\ restore' = "deadline" /\ UNCHANGED <<version, confirmed, commit, known, keepsBase, hasBase, holds, doing>>

Next ==
    /\ restore = "none"
    /\ \/ \E r \in Replicas : Apply(r) \/ Turn(r)
       \/ Decide \/ Confirm \/ TakeOver \/ LookUp \/ Salvage \/ RestoreAfterDeaths \/ RestoreAtTheDeadline

-----------------------------------------------------------------------------
(* The invariants, numbered as in docs/protocol.md. *)

I20_WhatIsHeldIsKept == restore = "deaths" => \A r \in Living : holds[r] <= commit

I20_DeadlineUndoesOneStep == restore = "deadline" /\ Living = Replicas => commit = version - 1
=============================================================================
