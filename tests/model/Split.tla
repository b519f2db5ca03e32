------------------------------- MODULE Split -------------------------------
(* The vote when one of two nodes gives the same wrong bits each time: protocol/round/vote.py.

   Agreement.tla's fault never strikes both of a node's computations. Here it does, so only the sound node's
   ballot keeps the wrong digest off the record. Both have computed the step once, and the leader has heard so.
   Leaders and stagers may restart at any time. A roll call is taken to be long enough to hear each stager.

   Each guard of the protocol is written Guard("name", condition). Planting the bug of that name removes it. *)
CONSTANTS Nodes, Faulty, Bug

VARIABLES ballot,    \* each node's replica has computed the step "once" or "twice", or is "gone"
          isNew,     \* its stager has restarted, and the replica has yet to attach
          cast,      \* the leader's copy of each ballot, or "unheard"
          wasSplit,
          isEarly,   \* a new leader's roll call is on
          winner,    \* the set of the nodes whose digest was taken
          excused    \* the sound ballot was out of this leader's reach before it saw a split

Guard(name, condition) == Bug = name \/ condition
IsSplit(ballots) == \A n \in Nodes : ballots[n] = "twice"

Init ==
    /\ ballot = [n \in Nodes |-> "once"] /\ isNew = [n \in Nodes |-> FALSE] /\ cast = ballot
    /\ wasSplit = FALSE /\ isEarly = FALSE /\ winner = {} /\ excused = FALSE

Repeat(n) == ballot[n] = "once" /\ ballot' = [ballot EXCEPT ![n] = "twice"] /\ UNCHANGED isNew
Leave(n) == ballot' = [ballot EXCEPT ![n] = "gone"] /\ UNCHANGED isNew
RestartOrAttach(n) == isNew' = [isNew EXCEPT ![n] = ~@] /\ UNCHANGED ballot

Hear(n) ==
    LET isSilent == isNew[n] \/ ballot[n] = "gone"
        isKept == isNew[n] /\ cast[n] # "unheard" IN
    /\ cast' = [cast EXCEPT ![n] = IF isKept /\ Bug # "drops_ballots_with_their_stager" THEN @
                                   ELSE IF isSilent THEN "gone" ELSE ballot[n]]
    /\ wasSplit' = (wasSplit \/ IsSplit(cast'))
    /\ excused' = (excused \/ (n # Faulty /\ isSilent /\ ~isKept /\ ~wasSplit))
    /\ UNCHANGED <<isEarly, winner>>

TakeOver ==
    /\ cast' = [n \in Nodes |-> "unheard"] /\ wasSplit' = FALSE /\ isEarly' = TRUE /\ excused' = FALSE
    /\ UNCHANGED winner

EndRollCall ==
    /\ \A n \in Nodes : cast[n] # "unheard"
    /\ isEarly' = FALSE /\ UNCHANGED <<cast, wasSplit, winner, excused>>

Count(n) ==
    /\ cast[n] = "twice" /\ ~IsSplit(cast)
    /\ Guard("trusts_the_first_to_repeat", \A rival \in Nodes : cast[rival] # "once")
    /\ Guard("forgets_a_split", ~wasSplit)
    /\ Guard("skips_the_roll_call", ~isEarly)
    /\ winner' = {n} /\ UNCHANGED <<cast, wasSplit, isEarly, excused>>

Next ==
    /\ winner = {}
    /\ \/ /\ \E n \in Nodes : Repeat(n) \/ Leave(n) \/ RestartOrAttach(n)
          /\ UNCHANGED <<cast, wasSplit, isEarly, winner, excused>>
       \/ (TakeOver \/ EndRollCall \/ \E n \in Nodes : Hear(n) \/ Count(n)) /\ UNCHANGED <<ballot, isNew>>

-----------------------------------------------------------------------------
(* The invariants, numbered as in docs/protocol.md. *)

I3_AFaultWinsOnlyUnopposed == Faulty \in winner => excused
=============================================================================
