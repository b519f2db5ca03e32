------------------------------ MODULE Strikes ------------------------------
(* Whom the leader strikes from a plan, and whom it keeps. Round.tla shows that any choice gives an exact mean.
   This shows that its choices end each round, starve nobody, and give up the second copy only for a real pause.

   Each stager has one trainer and owns one slice in its row. Its `share` is that slice of the mean, which needs
   every planned stager's part. It then has the `whole` from its row-mates' shares. A relay may accuse any stager,
   and any draft may slip. The leader's patience runs out only for one that is paused.

   Each guard of the protocol is written Guard("name", condition). Planting the bug of that name removes it. *)
EXTENDS Integers, FiniteSets

CONSTANTS Stagers,  \* numbers from 1; the odd ones are one row and the even ones another
          MaxFaults, Bug

VARIABLES paused, accused, overdue,
          owners, plan,   \* of the open attempt: the stagers in its routes, and those whose gradients it names
          share, whole,   \* the stagers that have reported each
          struck,         \* those whose gradients have slipped, and were left out of this round for it
          missed,         \* those that were struck in the last round
          copies,         \* for the invariants: the last version's holders, and who was awake as it was decided
          faults

silence == <<paused, accused, overdue>>
attempt == <<owners, plan, share, whole>>
history == <<missed, copies>>

Guard(name, condition) == Bug = name \/ condition
Fault == faults < MaxFaults /\ faults' = faults + 1

Silent == accused \cup overdue
Mates(s) == {m \in owners : m % 2 = s % 2}
Begin(left) == owners' = Stagers \ Silent /\ plan' = owners' \ left /\ share' = {} /\ whole' = {}

Init ==
    /\ paused = {} /\ accused = {} /\ overdue = {} /\ owners = Stagers /\ plan = Stagers /\ share = {} /\ whole = {}
    /\ struck = {} /\ missed = {} /\ copies = [held |-> 2, awake |-> 2] /\ faults = 0

Pause(s) == Fault /\ paused' = paused \cup {s} /\ UNCHANGED <<accused, overdue>>
Accuse(s) == Fault /\ accused' = accused \cup {s} /\ UNCHANGED <<paused, overdue>>
LosePatience(s) == s \in paused /\ overdue' = overdue \cup {s} /\ UNCHANGED <<paused, accused, faults>>
Answer(s) == s \notin paused /\ accused' = accused \ {s} /\ UNCHANGED <<paused, overdue, faults>>

\* Any owner may be the slice's root, so one that pauses may leave some with their shares and some without.
Sum(s) ==
    /\ s \in owners \ paused /\ plan # {} /\ owners \cap paused = {}
    /\ share' = share \cup {s} /\ UNCHANGED whole
Spread(s) ==
    /\ s \in owners /\ Mates(s) \subseteq share \ paused
    /\ whole' = whole \cup {s} /\ UNCHANGED share

Strike(s) ==
    /\ s \in plan /\ plan # {s} /\ Fault /\ Guard("strikes_one_that_has_just_missed", s \notin missed)
    /\ struck' = struck \cup {s} /\ Begin(struck') /\ UNCHANGED <<silence, history>>

CanDoWithout(silent) ==
    \E s \in owners :
        /\ Guard("keeps_the_silent_before_a_row_has_the_mean", Mates(s) \subseteq share)
        /\ Guard("counts_on_the_row_of_the_silent", Mates(s) \cap silent = {})
        /\ Guard("counts_on_a_row_of_one", Mates(s) # {s})

\* A plan that has lost all its gradients takes those that were struck after all.
GiveUp ==
    /\ \/ owners \cap Silent # {} /\ ~CanDoWithout(owners \cap Silent)
       \/ Cardinality(owners) < 2 /\ owners # Stagers \ Silent
       \/ plan = {}
    /\ struck' = IF Stagers \ Silent \subseteq struck THEN {} ELSE struck
    /\ Begin(struck') /\ UNCHANGED <<silence, history, faults>>

Alone == Cardinality(Stagers \ Silent) = 1 /\ Guard("is_alone_on_a_relays_word", accused \subseteq overdue)

Decide ==
    /\ Cardinality(whole) >= 2 \/ (Alone /\ whole # {})
    /\ copies' = [held |-> Cardinality(whole), awake |-> Cardinality(Stagers \ paused)]
    /\ missed' = struck /\ struck' = {} /\ Begin({}) /\ UNCHANGED <<silence, faults>>

Progress ==
    \/ \E s \in Stagers : (LosePatience(s) \/ Answer(s)) /\ UNCHANGED <<attempt, struck, history>>
    \/ \E s \in Stagers : (Sum(s) \/ Spread(s)) /\ UNCHANGED <<silence, owners, plan, struck, history, faults>>
    \/ GiveUp \/ Decide

Next ==
    \/ Progress
    \/ \E s \in Stagers : Strike(s) \/ ((Pause(s) \/ Accuse(s)) /\ UNCHANGED <<attempt, struck, history>>)

-----------------------------------------------------------------------------
(* The invariants, numbered as in docs/protocol.md. *)

I9_OneCopyOnlyIfAlone == copies.held >= 2 \/ copies.awake <= 1

I11_NotStruckTwice == struck \cap missed = {}

\* The paused never wake here, so a round that waited for one would have no step left.
I18_NoRoundWaitsForThePaused == paused = Stagers \/ ENABLED (Progress /\ <<silence, attempt>>' # <<silence, attempt>>)
=============================================================================
