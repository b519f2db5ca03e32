------------------------------ MODULE Dispute ------------------------------
(* A digest that is on record on one node's word, and a peer that comes late: protocol/round/disputes.py.

   The node that is ahead makes versions alone. One of the two gets one version wrong: the one ahead twice
   alike, or the peer just once. The peer stays a member, is never quarantined in a run of three nodes or more,
   and no wait for it runs out (protocol/round/checkers.py).
   A behaviour ends at its restore.

   Each guard of the protocol is written Guard("name", condition). Planting the bug of that name removes it. *)
EXTENDS Integers

CONSTANTS MaxVersion, Room, Bug  \* the log has room for so many updates

VARIABLES version,  \* the latest that is decided, and on record
          commit,
          copied,   \* the latest version that a joiner was given
          checked,  \* the latest at which the peer had the digest on record
          peer,     \* "following"; "dissenting" from the next version; "disputing" it; or "gone"
          raised,   \* in the leader's memory: the version that is disputed, or 0
          faulty, wrong,  \* which node, and at which version
          restored

Guard(name, condition) == Bug = name \/ condition

Init ==
    /\ version = 0 /\ commit = 0 /\ copied = 0 /\ checked = 0 /\ peer = "following" /\ raised = 0 /\ restored = FALSE
    /\ faulty \in {"ahead", "peer"} /\ wrong \in 1..MaxVersion

Decide ==
    /\ version < MaxVersion
    /\ Guard("outruns_the_log", version + 1 - checked <= Room \/ peer = "gone")
    /\ version' = version + 1 /\ UNCHANGED <<commit, raised, restored>>

(* The peer loads a snapshot, and so checks nothing: because an update has left the log, or to be quicker. *)
Load ==
    /\ peer = "following" /\ checked < version
    /\ Guard("skips_an_unchecked_step", version - checked > Room)
    /\ peer' = "gone" /\ UNCHANGED checked

Donate ==
    \E v \in (copied + 1)..version :
        /\ Guard("donates_before_the_peer", v <= checked \/ peer = "gone") /\ (raised = 0 \/ v < raised)
        /\ copied' = v /\ UNCHANGED <<version, commit, checked, peer, raised, restored>>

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
    /\ \/ (Apply \/ Load \/ Repeat \/ Join \/ Die) /\ UNCHANGED <<version, commit, copied, raised, restored>>
       \/ Donate
       \/ (Decide \/ Hear \/ TakeOver \/ Commit \/ Restore) /\ UNCHANGED <<copied, checked, peer>>

-----------------------------------------------------------------------------
(* The invariants, numbered as in docs/protocol.md. *)

I3_NoCommitBuildsOnAWrongStep == faulty = "ahead" => commit < wrong

I3_NoWrongStepIsCopied == faulty = "ahead" => copied < wrong

I20_OneAccidentUndoesNothing == restored => faulty = "ahead"
=============================================================================
