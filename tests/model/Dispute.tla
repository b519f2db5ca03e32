------------------------------ MODULE Dispute ------------------------------
(* A digest that is on record on one node's word, and a peer that comes late: protocol/round/disputes.py.

   The node that is ahead makes versions alone. One of the two gets one version wrong: the one ahead twice
   alike, or the peer just once. A commit's wait is taken to be long enough for a peer that is on its way.
   A behaviour ends at its restore.

   Each guard of the protocol is written Guard("name", condition). Planting the bug of that name removes it. *)
EXTENDS Integers

CONSTANTS MaxVersion, Bug

VARIABLES version,  \* the latest that is decided, and on record
          commit,
          checked,  \* the latest at which the peer had the digest on record
          peer,     \* "following"; "dissenting" from the next version; "disputing" it; or "gone"
          raised,   \* in the leader's memory: the version that is disputed, or 0
          faulty, wrong,  \* which node, and at which version
          restored

Guard(name, condition) == Bug = name \/ condition

Init ==
    /\ version = 0 /\ commit = 0 /\ checked = 0 /\ peer = "following" /\ raised = 0 /\ restored = FALSE
    /\ faulty \in {"ahead", "peer"} /\ wrong \in 1..MaxVersion

Decide == version < MaxVersion /\ version' = version + 1 /\ UNCHANGED <<commit, raised, restored>>

Apply ==
    /\ peer = "following" /\ checked < version
    /\ IF checked + 1 = wrong THEN peer' = "dissenting" /\ UNCHANGED checked
                              ELSE checked' = checked + 1 /\ UNCHANGED peer

Repeat ==
    /\ peer = "dissenting" /\ UNCHANGED checked
    /\ peer' = IF Guard("disputes_on_one_computation", faulty = "ahead") THEN "disputing" ELSE "gone"

(* A third node loads the latest state. That is no computation of the disputed step, so it outvotes nobody. *)
Join == Guard("a_joiner_seconds", FALSE) /\ peer = "disputing" /\ peer' = "gone" /\ UNCHANGED checked

Die == raised > 0 /\ peer' = "gone" /\ UNCHANGED checked

Hear == peer = "disputing" /\ raised' = checked + 1 /\ UNCHANGED <<version, commit, restored>>

TakeOver == peer # "gone" /\ raised' = 0 /\ UNCHANGED <<version, commit, restored>>

Commit ==
    \E v \in (commit + 1)..version :
        /\ Guard("commits_before_the_peer", v <= checked \/ peer = "gone")
        /\ Guard("commits_what_is_disputed", raised = 0 \/ v < raised)
        /\ commit' = v /\ UNCHANGED <<version, raised, restored>>

Restore ==
    /\ raised > commit /\ (peer = "gone" \/ commit = checked)
    /\ restored' = TRUE /\ UNCHANGED <<version, commit, raised>>

Next ==
    /\ ~restored /\ UNCHANGED <<faulty, wrong>>
    /\ \/ (Apply \/ Repeat \/ Join \/ Die) /\ UNCHANGED <<version, commit, raised, restored>>
       \/ (Decide \/ Hear \/ TakeOver \/ Commit \/ Restore) /\ UNCHANGED <<checked, peer>>

-----------------------------------------------------------------------------
(* The invariants, numbered as in docs/protocol.md. *)

I3_NoCommitBuildsOnAWrongStep == faulty = "ahead" => commit < wrong

I20_OneAccidentUndoesNothing == restored => faulty = "ahead"
=============================================================================
