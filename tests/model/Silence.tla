------------------------------ MODULE Silence ------------------------------
(* What the leader takes a silent node to hold: protocol/recovery/absences.py and protocol/run/membership.py.

   One node has a blank trainer, and keeps falling silent. The only other replica dies. Assignments may be lost
   or overtaken, and a status may take any time. A behaviour ends at its restore, which no timer brings about.

   Each guard of the protocol is written Guard("name", condition). Planting the bug of that name removes it. *)
EXTENDS Integers

CONSTANTS MaxHeartbeat, Bug

VARIABLES heartbeat,  \* the leader's
          offers,     \* the heartbeats in which the node was named a donor
          donor,      \* whether that lives
          obeyed,     \* the heartbeat of the node's latest assignment
          trainer,    \* "blank", "fetching" or "holding"
          sent,       \* the node's statuses
          heard,      \* the last of them that the leader has
          restored

Guard(name, condition) == Bug = name \/ condition
Status == [heartbeat |-> obeyed, trainer |-> trainer]

Init ==
    /\ heartbeat = 1 /\ offers = {} /\ donor = TRUE /\ restored = FALSE
    /\ obeyed = 0 /\ trainer = "blank" /\ sent = {} /\ heard = Status

Beat == heartbeat < MaxHeartbeat /\ heartbeat' = heartbeat + 1 /\ UNCHANGED <<offers, donor, heard, restored>>
Offer == donor /\ offers' = offers \cup {heartbeat} /\ UNCHANGED <<heartbeat, donor, heard, restored>>
Die == donor' = FALSE /\ UNCHANGED <<heartbeat, offers, heard, restored>>

Hear ==
    /\ heard' \in {each \in sent : each.heartbeat >= heard.heartbeat}
    /\ UNCHANGED <<heartbeat, offers, donor, restored>>

Restore ==
    /\ ~donor /\ heard.trainer # "holding"
    /\ Guard("forgets_the_donor", \A offer \in offers : offer < heard.heartbeat)
    /\ Guard("overlooks_a_fetch", heard.trainer # "fetching")
    /\ restored' = TRUE /\ UNCHANGED <<heartbeat, offers, donor, heard>>

Obey ==
    /\ obeyed' \in obeyed..heartbeat
    /\ trainer' \in {trainer} \cup (IF trainer = "blank" /\ obeyed' \in offers THEN {"fetching"} ELSE {})
    /\ UNCHANGED sent

Load == trainer = "fetching" /\ trainer' = "holding" /\ UNCHANGED <<obeyed, sent>>
Report == sent' = sent \cup {Status} /\ UNCHANGED <<obeyed, trainer>>

Next ==
    /\ ~restored
    /\ \/ (Beat \/ Offer \/ Die \/ Hear \/ Restore) /\ UNCHANGED <<obeyed, trainer, sent>>
       \/ (Obey \/ Load \/ Report) /\ UNCHANGED <<heartbeat, offers, donor, heard, restored>>

-----------------------------------------------------------------------------
(* The invariants, numbered as in docs/protocol.md. *)

I20_ASilentNodeLosesNothing == restored => trainer = "blank"
=============================================================================
