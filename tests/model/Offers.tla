------------------------------- MODULE Offers -------------------------------
(* A row makes one offer, and a version names its roster: core/messages/rows.py, protocol/round/round.py and
   protocol/log/commit_log.py.

   Each member of one row has at most one partial sum, which has the member's number for its id. Either relay
   may make an offer at any time, and the leader may hear any of them, however old. It takes an offer whole if it
   can, and otherwise opens it. A behaviour has one version. Its roster is folded into the books afterwards, by
   this leader or the next.

   Each guard of the protocol is written Guard("name", condition). Planting the bug of that name removes it. *)
EXTENDS Integers

CONSTANTS Members, MaxTerm, Bug

VARIABLES sums, diverged,   \* each member's phase, and those whose weights are wrong
          made, offer,      \* every offer, and the one that the leader has
          term, dead, void, plan,
          version,          \* its roster, the partial sums in its mean, and who was dead by then
          books, verdicts   \* the roster as the leader has folded it, and what orphans were told

Guard(name, condition) == Bug = name \/ condition
Nothing == [open |-> {}, sealed |-> {}]
Undecided == [roster |-> {}, mean |-> {}, dead |-> {}]
IsDecided == version # Undecided

Init ==
    /\ sums = [m \in Members |-> "none"] /\ diverged \in SUBSET Members /\ made = {} /\ offer = Nothing
    /\ term = 1 /\ dead = {} /\ void = {} /\ plan = {} /\ version = Undecided /\ books = {} /\ verdicts = {}

In(phase) == {m \in Members : sums[m] = phase}

Compute ==
    /\ \E m \in Members :
           \E phase \in CASE sums[m] = "none" -> {"open"} [] sums[m] = "open" -> {"sealed", "withdrawn"} [] OTHER -> {} :
               sums' = [sums EXCEPT ![m] = phase]
    /\ ~IsDecided /\ UNCHANGED <<diverged, made, offer, term, dead, void, plan, version, books, verdicts>>

Offer ==
    /\ ~IsDecided /\ made' = made \cup {[open |-> In("open"), sealed |-> In("sealed")]}
    /\ UNCHANGED <<sums, diverged, offer, term, dead, void, plan, version, books, verdicts>>

Hear ==
    /\ ~IsDecided /\ offer' \in made
    /\ UNCHANGED <<sums, diverged, made, term, dead, void, plan, version, books, verdicts>>

Ids(o) == o.open \cup o.sealed
Only(o, ids) == [open |-> o.open \cap ids, sealed |-> o.sealed \cap ids]

Taken ==
    IF /\ Guard("takes_a_mixed_offer_whole", Ids(offer) \cap diverged = {})
       /\ Guard("takes_an_offer_with_the_dead", Ids(offer) \cap dead = {})
       /\ Guard("takes_an_offer_with_a_void_gradient", offer.sealed \cap void = {})
    THEN offer
    ELSE Only(offer, Members \ (diverged \cup dead \cup (offer.sealed \cap void)))

Plan ==
    /\ ~IsDecided /\ plan' \in SUBSET Ids(Taken)
    /\ UNCHANGED <<sums, diverged, made, offer, term, dead, void, version, books, verdicts>>

Decide ==
    /\ ~IsDecided /\ plan # {} /\ plan \subseteq Ids(Taken)
    /\ Guard("decides_an_open_offer", plan \subseteq Taken.sealed)
    /\ version' = [roster |-> IF Guard("names_more_than_the_plan", Taken.sealed \subseteq plan)
                              THEN Taken.sealed ELSE Taken.sealed \cap plan,
                   mean |-> plan, dead |-> dead]
    /\ UNCHANGED <<sums, diverged, made, offer, term, dead, void, plan, books, verdicts>>

Fold ==
    /\ IsDecided /\ plan # {} /\ books' = version.roster /\ plan' = {}
    /\ UNCHANGED <<sums, diverged, made, offer, term, dead, void, version, verdicts>>

Expel ==
    /\ \E m \in Members \ plan : dead' = dead \cup {m}
    /\ UNCHANGED <<sums, diverged, made, offer, term, void, plan, version, books, verdicts>>

(* Its stager has died, so it seals nothing more, and answers no later leader. *)
AnswerOrphan ==
    /\ \E m \in In("sealed") \ plan : void' = void \cup {m} /\ verdicts' = verdicts \cup {<<m, m \in books>>}
    /\ UNCHANGED <<sums, diverged, made, offer, term, dead, plan, version, books>>

TakeOver ==
    /\ term < MaxTerm /\ term' = term + 1 /\ made' = {} /\ offer' = Nothing /\ plan' = {} /\ void' = {}
    /\ sums' = [m \in Members |-> IF m \in void /\ ~IsDecided THEN "withdrawn" ELSE sums[m]]
    /\ books' = IF Bug = "leaves_the_rosters_shut" THEN {} ELSE version.roster
    /\ UNCHANGED <<diverged, dead, version, verdicts>>

Next == Compute \/ Offer \/ Hear \/ Plan \/ Decide \/ Fold \/ Expel \/ AnswerOrphan \/ TakeOver

-----------------------------------------------------------------------------
(* The invariants, numbered as in docs/protocol.md. *)

I3_ARosterHasOneState == version.roster \cap diverged = {}
I4_ARosterHasNoDead == version.roster \cap version.dead = {}
I5_OrphansAreToldTheTruth == \A verdict \in verdicts : verdict[2] = (verdict[1] \in version.roster)
I7_AllOfAMeanIsSealed == version.mean \subseteq In("sealed")
I8_ARosterIsWhatWasSummed == version.roster = version.mean
=============================================================================
