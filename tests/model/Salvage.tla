------------------------------ MODULE Salvage ------------------------------
(* What is committed before a restore, so that no more is undone than must be: protocol/recovery/restores.py.

   Recovery.tla lets a restore begin at any time. This says how much is lost when one does, because those who
   held the latest version have died. Every step is right, so a state is only its version. A behaviour ends at
   its restore. A silent node may be given up at any time, but not once its stager has woken and called: the
   time that it then gets is taken to be enough to join again.

   Each guard of the protocol is written Guard("name", condition). Planting the bug of that name removes it. *)
EXTENDS Integers, FiniteSets

CONSTANTS Replicas, MaxVersion, Bug

VARIABLES version,    \* the latest that is decided
          commit,     \* the latest version that is committed
          known,      \* the earlier versions whose digests the leader has seen, or read from the ledger
          holds,      \* each replica's version
          doing,      \* each replica is "answering", "waiting" for the update that has its gradient, "busy" or "dead";
                      \* or its node is "silent", or has "woken" to find itself expelled
          restore     \* "none", or "deaths" once it has come

Guard(name, condition) == Bug = name \/ condition
Those(what) == {r \in Replicas : doing[r] = what}
Living == Replicas \ (Those("dead") \cup Those("silent"))
Current == {r \in Living \ Those("woken") : holds[r] = version}

\* The versions that are not saved, and that a trainer which answers has not got past.
Behind == {holds[r] : r \in Those("answering")} \cap (commit + 1)..(version - 1)

Init ==
    /\ version = 0 /\ commit = 0 /\ known = {}
    /\ holds = [r \in Replicas |-> 0] /\ doing = [r \in Replicas |-> "answering"] /\ restore = "none"

Decide ==
    \E contributors \in SUBSET (Current \cap Those("answering")) \ {{}} :
        /\ version < MaxVersion /\ Those("waiting") = {}
        /\ version' = version + 1 /\ known' = known \cup {version}
        /\ doing' = [r \in Replicas |-> IF r \in contributors THEN "waiting" ELSE doing[r]]
        /\ UNCHANGED <<commit, holds, restore>>

Apply(r) ==
    /\ doing[r] \in {"answering", "waiting"} /\ holds[r] < version
    /\ holds' = [holds EXCEPT ![r] = @ + 1] /\ doing' = [doing EXCEPT ![r] = "answering"]
    /\ UNCHANGED <<version, commit, known, restore>>

Turn(r) ==
    \E next \in CASE doing[r] = "dead" -> {}
                  [] doing[r] = "waiting" -> {"silent", "dead"}
                  [] doing[r] = "silent" -> {"woken"}
                  [] OTHER -> {"answering", "busy", "silent", "dead"} :
        /\ doing' = [doing EXCEPT ![r] = next]
        /\ UNCHANGED <<version, commit, known, holds, restore>>

\* The new leader has seen no earlier digest.
TakeOver ==
    /\ known' = {}
    /\ UNCHANGED <<version, commit, holds, doing, restore>>

LookUp ==
    \E v \in Behind \ known :
        known' = known \cup {v} /\ UNCHANGED <<version, commit, holds, doing, restore>>

\* A state is committed only if its digest is known to be the one on record.
Laggards == Behind \cap known

Salvage ==
    \E v \in Laggards :
        commit' = v /\ UNCHANGED <<version, known, holds, doing, restore>>

\* The logs may no longer have the updates that a laggard needs, so it is not waited for. A busy trainer is.
RestoreAfterDeaths ==
    /\ Current = {} /\ Those("waiting") = {}
    /\ Guard("restores_past_a_busy_trainer", \A r \in Those("busy") : holds[r] <= commit)
    /\ Guard("restores_past_a_woken_node", \A r \in Those("woken") : holds[r] <= commit)
    /\ Guard("restores_before_the_lookup", Behind \subseteq known)
    /\ Guard("restores_past_a_laggard", Laggards = {})
    /\ restore' = "deaths" /\ UNCHANGED <<version, commit, known, holds, doing>>

Next ==
    /\ restore = "none"
    /\ \/ \E r \in Replicas : Apply(r) \/ Turn(r)
       \/ Decide \/ TakeOver \/ LookUp \/ Salvage \/ RestoreAfterDeaths

-----------------------------------------------------------------------------
(* The invariants, numbered as in docs/protocol.md. *)

I20_WhatIsHeldIsKept == restore = "deaths" => \A r \in Living : holds[r] <= commit
=============================================================================
