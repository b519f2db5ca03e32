------------------------------- MODULE Round -------------------------------
(* The streamed round: drafts, partials, pieces, attempts, the decision, terms and orphaned gradients.

   A sum is the set of its terms, so a digest is the sum itself. The count of samples that divides it travels
   with the terms, and is left out. There are no clocks: whatever a timer may cause can happen at any moment,
   and any process may pause for ever. Orders arrive late or never. A keeper may act on anything that a stager
   has ever reported to its term, however old the report.

   `partials` are the partial sums, a piece is a slice, and a keeper that is in charge is the leader.

   Each guard of the protocol is written Guard("name", condition). Planting the bug of that name removes it. *)
EXTENDS Integers, Sequences, FiniteSets

CONSTANTS Stagers,            \* numbers from 1; the odd ones are one row and the even ones another
          OnFirst, OnSecond,  \* the trainers of stagers 1 and 2
          Pieces, MaxVersion,
          Faults, MaxFaults,  \* which kinds of fault may happen, and how many in all
          Bug

VARIABLES log,      \* in etcd: the decision of each version from 1
          lost,     \* in etcd: the stagers that were written off
          keepers,  \* by term; the last is in charge, and the others do not know that they are not
          orders,   \* every order that was sent
          stager, trainer,
          partials, \* by id, every partial sum that was announced
          pieces,   \* every piece that was made
          rowSums,  \* every row's sum that was made
          told,     \* for the invariants: each verdict that a trainer was given
          flawed,   \* for the invariants: gradients whose pieces are not .grad, or whose weights had changed
          faults

etcd == <<log, lost>>
control == <<keepers, orders>>
data == <<pieces, rowSums>>
ghosts == <<told, flawed>>
vars == <<etcd, control, stager, trainer, partials, data, ghosts, faults>>

Guard(name, condition) == Bug = name \/ condition
Fault(kind) == kind \in Faults /\ faults < MaxFaults /\ faults' = faults + 1
FaultIf(condition, kind) == IF condition THEN Fault(kind) ELSE UNCHANGED faults

Trainers == OnFirst \cup OnSecond
Successor == 9  \* takes stager 1's place on its node
Everyone == Stagers \cup {Successor}
Row(s) == s % 2
Term == Len(keepers)

NoPlan == [attempt |-> <<0, 0>>, ids |-> {}]
NoMean == {}
NoMeans == [p \in Pieces |-> NoMean]
FirstOrder(term) == [term |-> term, serial |-> 0, version |-> Len(log), plan |-> NoPlan]
NewKeeper == [version |-> Len(log), plan |-> NoPlan, count |-> 0, serial |-> 0, void |-> {}, swap |-> <<>>]

Init ==
    /\ log = <<>> /\ lost = {} /\ keepers = <<NewKeeper>> /\ orders = {}
    /\ stager = [s \in Everyone |-> [up |-> s \in Stagers, order |-> FirstOrder(1), terms |-> {1},
                                     mean |-> NoMeans, updates |-> {}]]
    /\ trainer = [t \in Trainers |-> [at |-> IF t \in OnFirst THEN 1 ELSE 2, phase |-> "idle", flaw |-> "none",
                                      draft |-> [trainer |-> t, number |-> 0, base |-> 0, state |-> "agreed"]]]
    /\ partials = <<>> /\ pieces = {} /\ rowSums = {} /\ told = {} /\ flawed = {} /\ faults = 0

-----------------------------------------------------------------------------
(* Partials. An id is <<stager, count>>. *)

Ids == DOMAIN partials
Version(s) == stager[s].order.version
Current(s) == {id \in Ids : id[1] = s /\ partials[id].base = Version(s) /\ partials[id].phase # "withdrawn"}
Started(id) == \E piece \in pieces : piece.id = id
Drafts(ids) == UNION {partials[id].drafts : id \in ids}

Announce(known, s, drafts) ==
    LET id == <<s, Cardinality({other \in DOMAIN known : other[1] = s}) + 1>>
        new == [base |-> Version(s), state |-> (CHOOSE draft \in drafts : TRUE).state, drafts |-> drafts,
                phase |-> "open"]
    IN  IF drafts = {} THEN known ELSE [i \in DOMAIN known \cup {id} |-> IF i = id THEN new ELSE known[i]]

MayAmend(id) == Guard("amends_after_a_piece", ~Started(id))

\* The partial goes on with these members: under its id if it may, and otherwise under a new one.
Regrouped(id, drafts) ==
    IF MayAmend(id) /\ drafts # {} THEN [partials EXCEPT ![id].drafts = drafts]
    ELSE Announce([partials EXCEPT ![id].phase = "withdrawn"], id[1], drafts)

Begin(t) ==
    LET s == trainer[t].at IN
    /\ trainer[t].phase = "idle" /\ stager[s].up /\ Version(s) < MaxVersion
    /\ \E state \in {"agreed", "diverged"}, base \in 0..Version(s) :
        LET draft == [trainer |-> t, number |-> trainer[t].draft.number + 1, base |-> base, state |-> state] IN
        /\ Guard("takes_a_stale_draft", base = Version(s))
        /\ FaultIf(state = "diverged", "diverge")
        /\ trainer' = [trainer EXCEPT ![t].phase = "computing", ![t].draft = draft]
        /\ \/ partials' = Announce(partials, s, {draft})
           \/ \E id \in Current(s) :
                /\ Guard("amends_a_sealed_partial", partials[id].phase = "open") /\ MayAmend(id)
                /\ Guard("mixes_states", partials[id].state = state)
                /\ partials' = [partials EXCEPT ![id].drafts = @ \cup {draft}]
    /\ UNCHANGED <<etcd, control, stager, data, ghosts>>

\* User code changes .grad after its hook, or the weights after their digest.
Disturb(t) ==
    /\ trainer[t].phase = "computing" /\ trainer[t].flaw = "none"
    /\ \E flaw \in {"grad", "weights"} : Fault(flaw) /\ trainer' = [trainer EXCEPT ![t].flaw = flaw]
    /\ UNCHANGED <<etcd, control, stager, partials, data, ghosts>>

Submit(t) ==
    /\ trainer[t].phase = "computing"
    /\ Guard("skips_the_grad_check", trainer[t].flaw # "grad")
    /\ Guard("skips_the_weights_check", trainer[t].flaw # "weights")
    /\ trainer' = [trainer EXCEPT ![t].phase = "submitted", ![t].flaw = "none"]
    /\ flawed' = IF trainer[t].flaw = "none" THEN flawed ELSE flawed \cup {<<trainer[t].draft, trainer[t].flaw>>}
    /\ UNCHANGED <<etcd, control, stager, partials, data, told, faults>>

Without(t) ==
    LET s == trainer[t].at
        draft == trainer[t].draft
        own == {id \in Current(s) : draft \in partials[id].drafts /\ partials[id].phase = "open"}
        id == CHOOSE id \in own : TRUE
    IN  IF own = {} THEN partials ELSE Regrouped(id, partials[id].drafts \ {draft})

\* The trainer drops its draft, or dies and is started again. It may begin anew on the same version.
Abandon(t) ==
    /\ trainer[t].phase = "computing" /\ FaultIf(trainer[t].flaw = "none", "abandon")
    /\ trainer' = [trainer EXCEPT ![t].phase = "idle", ![t].flaw = "none"] /\ partials' = Without(t)
    /\ UNCHANGED <<etcd, control, stager, data, ghosts>>

(* The trainer's link breaks, and loses its gradient or the verdict on it. It comes back to the same stager, which
   asks the keeper. A gradient that the stager still has is answered as if nothing had happened. *)
Reconnect(t) ==
    /\ Fault("reconnect") /\ trainer' = [trainer EXCEPT ![t].phase = "orphaned", ![t].flaw = "none"]
    /\ \/ trainer[t].phase = "computing" /\ partials' = Without(t)
       \/ trainer[t].phase = "idle" /\ trainer[t].draft.number > 0 /\ UNCHANGED partials
       \/ trainer[t].phase = "submitted" /\ Bug = "forgets_a_returning_trainer" /\ UNCHANGED partials
    /\ UNCHANGED <<etcd, control, stager, data, ghosts>>

HasSubmitted(draft) == trainer[draft.trainer].draft = draft /\ trainer[draft.trainer].phase \in {"submitted", "orphaned"}

Seal(id) ==
    /\ stager[id[1]].up /\ partials[id].base = Version(id[1])
    /\ partials[id].phase = "open" \/ (Bug = "seals_a_withdrawn_partial" /\ partials[id].phase = "withdrawn")
    /\ Guard("seals_before_all_submit", \A draft \in partials[id].drafts : HasSubmitted(draft))
    /\ partials' = [partials EXCEPT ![id].phase = "sealed"]
    /\ UNCHANGED <<etcd, control, stager, trainer, data, ghosts, faults>>

\* At the keeper's cutoff, those who have submitted go on without the others.
Split(id) ==
    LET early == {draft \in partials[id].drafts : HasSubmitted(draft)}
        late == partials[id].drafts \ early
    IN  /\ stager[id[1]].up /\ id \in Current(id[1]) /\ early # {} /\ late # {} /\ Fault("cutoff")
        /\ partials' = Announce(Regrouped(id, early), id[1], late)
        /\ UNCHANGED <<etcd, control, stager, trainer, data, ghosts>>

-----------------------------------------------------------------------------
(* Summing. Any stager of a row may own a piece, which covers every choice of stand-ins. *)

MakePiece(id, p) ==
    /\ stager[id[1]].up /\ id \in Current(id[1]) /\ ~\E piece \in pieces : piece.id = id /\ piece.p = p
    /\ pieces' = pieces \cup {[id |-> id, p |-> p, terms |-> {<<id, draft>> : draft \in partials[id].drafts}]}
    /\ UNCHANGED <<etcd, control, stager, trainer, partials, rowSums, ghosts, faults>>

SumRow(s, p) ==
    LET plan == stager[s].order.plan
        ids == {id \in plan.ids : Row(id[1]) = Row(s)}
        inputs == {piece \in pieces : piece.id \in ids /\ piece.p = p}
        sum == [attempt |-> plan.attempt, row |-> Row(s), p |-> p, terms |-> UNION {i.terms : i \in inputs}]
    IN  /\ stager[s].up /\ inputs # {} /\ sum \notin rowSums
        /\ Guard("sums_without_every_input", {piece.id : piece \in inputs} = ids)
        /\ rowSums' = rowSums \cup {sum}
        /\ UNCHANGED <<etcd, control, stager, trainer, partials, pieces, ghosts, faults>>

\* The root's sum of the rows, and the way of that piece of the mean to this stager, as one step.
\* A slice in parts is several pieces. That they go along a row together only leaves out some schedules.
TakeMean(s, p) ==
    LET plan == stager[s].order.plan
        rows == {Row(id[1]) : id \in plan.ids}
        usable == {sum \in rowSums : sum.p = p /\ Guard("reuses_a_row_sum", sum.attempt = plan.attempt)}
    IN  /\ stager[s].up /\ rows # {} /\ stager[s].mean[p] = NoMean
        /\ \E chosen \in [rows -> usable] :
            /\ \A row \in rows : chosen[row].row = row
            /\ stager' = [stager EXCEPT ![s].mean[p] = UNION {chosen[row].terms : row \in rows}]
        /\ UNCHANGED <<etcd, control, trainer, partials, data, ghosts, faults>>

-----------------------------------------------------------------------------
(* The keeper of term k. *)

Broadcast(k, keeper) ==
    /\ keepers' = [keepers EXCEPT ![k] = [keeper EXCEPT !.serial = @ + 1]]
    /\ orders' = orders \cup {[term |-> k, serial |-> keeper.serial + 1, version |-> keeper.version,
                               plan |-> keeper.plan]}

Heard(k, s) == k \in stager[s].terms
Deciding(k) == keepers[k].swap # <<>>

\* A partial may be withdrawn or changed right afterwards, which is the same as planning on a stale report.
Plan(k) ==
    LET keeper == keepers[k]
        known == {id \in Ids : /\ Heard(k, id[1]) /\ partials[id].phase # "withdrawn"
                                /\ Guard("plans_an_old_partial", partials[id].base = keeper.version)}
        attempt == <<IF Bug = "numbers_attempts_without_term" THEN 1 ELSE k, keeper.count + 1>>
    IN  /\ keeper.version < MaxVersion /\ Guard("plans_while_deciding", ~Deciding(k))
        /\ FaultIf(keeper.plan # NoPlan, "replan")
        /\ \E ids \in SUBSET known \ {{}} :
            Broadcast(k, [keeper EXCEPT !.count = @ + 1, !.plan = [attempt |-> attempt, ids |-> ids]])
        /\ UNCHANGED <<etcd, stager, trainer, partials, data, ghosts>>

Held(k, mean) ==
    LET Has(s, p) == stager[s].order.plan.attempt = keepers[k].plan.attempt /\ stager[s].mean[p] = mean[p]
        whole == Cardinality({s \in Everyone : \A p \in Pieces : Has(s, p)})
        rows == Cardinality({row \in 0..1 : \A p \in Pieces : \E s \in Everyone : Row(s) = row /\ Has(s, p)})
    IN  whole >= 2 \/ rows >= 2 \/ (Bug = "counts_a_stager_and_its_row" /\ whole + rows >= 2)

Propose(k) ==
    LET plan == keepers[k].plan IN
    /\ plan # NoPlan /\ ~Deciding(k)
    /\ \A id \in plan.ids :
        /\ Guard("decides_an_open_partial", partials[id].phase = "sealed")
        /\ Guard("decides_a_diverged_partial", partials[id].state = "agreed")
        /\ Guard("decides_for_a_lost_stager", id[1] \notin lost)
        /\ Guard("decides_a_void_gradient", partials[id].drafts \cap keepers[k].void = {})
    /\ \E mean \in [Pieces -> {stager[s].mean[p] : s \in Everyone, p \in Pieces} \ {NoMean}] :
        /\ Held(k, mean)
        /\ keepers' = [keepers EXCEPT ![k].swap =
                        <<[attempt |-> plan.attempt, ids |-> plan.ids, drafts |-> Drafts(plan.ids), mean |-> mean]>>]
    /\ UNCHANGED <<etcd, orders, stager, trainer, partials, data, ghosts, faults>>

\* To the round, a restore is a version with no partials. Recovery.tla has the rest of it.
Restore(k) ==
    /\ keepers[k].version < MaxVersion /\ ~Deciding(k) /\ Fault("restore")
    /\ keepers' = [keepers EXCEPT ![k].plan = NoPlan,
                    ![k].swap = <<[attempt |-> NoPlan.attempt, ids |-> {}, drafts |-> {}, mean |-> NoMeans]>>]
    /\ UNCHANGED <<etcd, orders, stager, trainer, partials, data, ghosts>>

Swap(k) ==
    LET keeper == keepers[k] IN
    /\ Deciding(k) /\ Guard("swaps_unfenced", k = Term)
    /\ log' = Append(log, [decision |-> keeper.swap[1], version |-> keeper.version + 1, lost |-> lost])
    /\ Broadcast(k, [keeper EXCEPT !.version = @ + 1, !.plan = NoPlan, !.void = {}, !.swap = <<>>])
    /\ UNCHANGED <<lost, stager, trainer, partials, data, ghosts, faults>>

TakeOver ==
    /\ Fault("takeover")
    /\ keepers' = Append(keepers, NewKeeper) /\ orders' = orders \cup {FirstOrder(Term + 1)}
    /\ UNCHANGED <<etcd, stager, trainer, partials, data, ghosts>>

\* A stager that is written off may well be alive.
Expel(s) ==
    /\ s \notin lost /\ Fault("expel")
    /\ Guard("expels_while_deciding", Deciding(Term) => \A id \in keepers[Term].swap[1].ids : id[1] # s)
    /\ lost' = lost \cup {s}
    /\ UNCHANGED <<log, control, stager, trainer, partials, data, ghosts>>

-----------------------------------------------------------------------------
(* Orders and verdicts. *)

\* An order names each stager's partials in the latest version that used any of them.
Used(s, version) ==
    LET own(v) == {id \in log[v].decision.ids : id[1] = s}
        using == {v \in 1..version : own(v) # {} /\ (Bug = "names_only_the_last_version" => v = version)}
    IN  UNION {own(v) : v \in {v \in using : \A later \in using : later <= v}}

\* The mean that a stager holds goes into its log of updates only if the order's decision names it.
Kept(s, order) ==
    LET mine == stager[s]
        v == mine.order.version + 1
    IN  IF /\ order.version = v /\ mine.mean # NoMeans
           /\ Guard("applies_any_mean", log[v].decision.attempt = mine.order.plan.attempt)
        THEN {[version |-> v, mean |-> mine.mean]} ELSE {}

TakeOrder(s, order) ==
    LET old == stager[s].order
        same == order.plan.attempt = old.plan.attempt \/ Bug = "keeps_the_mean_of_an_old_attempt"
        ended == {t \in Trainers : trainer[t].at = s /\ trainer[t].phase \in {"computing", "submitted"}
                                   /\ order.version > old.version}
        verdict(draft) == IF draft \in Drafts(Used(s, order.version)) THEN old.version + 1 ELSE 0
    IN  /\ stager[s].up
        /\ \/ order.term = old.term /\ order.serial > old.serial
           \/ order.term # old.term /\ Guard("obeys_an_old_term", order.term > old.term)
        /\ stager' = [stager EXCEPT ![s].order = order, ![s].terms = @ \cup {order.term},
                        ![s].mean = IF same /\ order.version = old.version THEN @ ELSE NoMeans,
                        ![s].updates = @ \cup Kept(s, order)]
        /\ told' = told \cup {<<trainer[t].draft, verdict(trainer[t].draft)>> : t \in ended}
        /\ trainer' = [t \in Trainers |->
                        IF t \in ended THEN [trainer[t] EXCEPT !.phase = "idle", !.flaw = "none"] ELSE trainer[t]]
        /\ UNCHANGED <<etcd, control, partials, data, flawed, faults>>

\* Only the planted bug takes this step.
ApplyEarly(s) ==
    /\ Bug = "applies_before_the_decision" /\ stager[s].up /\ \A p \in Pieces : stager[s].mean[p] # NoMean
    /\ stager' = [stager EXCEPT ![s].updates = @ \cup {[version |-> Version(s) + 1, mean |-> stager[s].mean]}]
    /\ UNCHANGED <<etcd, control, trainer, partials, data, ghosts, faults>>

\* Stager 1 dies, and its trainers go to its successor. That joins by a swap, so no older term knows of it.
Replace ==
    /\ ~stager[Successor].up /\ Fault("crash")
    /\ stager' = [stager EXCEPT ![1].up = (Bug = "leaves_a_live_stager"), ![Successor].up = TRUE,
                    ![Successor].order = [FirstOrder(Term) EXCEPT !.serial = keepers[Term].serial],
                    ![Successor].terms = {Term}]
    /\ trainer' = [t \in Trainers |-> IF trainer[t].at # 1 THEN trainer[t] ELSE
                    [trainer[t] EXCEPT !.at = Successor, !.flaw = "none",
                                       !.phase = IF @ \in {"submitted", "orphaned"} THEN "orphaned" ELSE "idle"]]
    /\ UNCHANGED <<etcd, control, partials, data, ghosts>>

(* The code withholds a verdict while it knows the gradient to be in a sealed partial of the plan. It may learn of
   the seal at any later time, so all that can be relied on is that it withholds one while deciding. *)
Verdict(k, t) ==
    LET draft == trainer[t].draft
        in == {v \in 1..keepers[k].version : draft \in log[v].decision.drafts}
    IN  /\ trainer[t].phase = "orphaned" /\ Guard("asks_an_old_term", stager[trainer[t].at].order.term = k)
        /\ Guard("answers_while_deciding", Deciding(k) => draft \notin keepers[k].swap[1].drafts)
        /\ keepers' = [keepers EXCEPT ![k].void = @ \cup {draft}]
        /\ told' = told \cup {<<draft, IF in = {} THEN 0 ELSE CHOOSE v \in in : TRUE>>}
        /\ trainer' = [trainer EXCEPT ![t].phase = "idle"]
        /\ UNCHANGED <<etcd, orders, stager, partials, data, flawed, faults>>

\* A seal is made with the last gradient. A row's sum disables nothing, so making it at once loses no behaviour.
AtOnce == (\E id \in Ids : Seal(id)) \/ \E s \in Everyone, p \in Pieces : SumRow(s, p)

AtAnyTime ==
    \/ \E t \in Trainers : Begin(t) \/ Disturb(t) \/ Submit(t) \/ Abandon(t) \/ Reconnect(t)
    \/ \E t \in Trainers, k \in 1..Term : Verdict(k, t)
    \/ \E id \in Ids : Split(id) \/ \E p \in Pieces : MakePiece(id, p)
    \/ \E s \in Everyone : \/ \E p \in Pieces : TakeMean(s, p)
                           \/ \E order \in orders : TakeOrder(s, order)
                           \/ ApplyEarly(s)
    \/ \E k \in 1..Term : Plan(k) \/ Propose(k) \/ Restore(k) \/ Swap(k)
    \/ TakeOver \/ Replace \/ Expel(1)

Next == IF ENABLED AtOnce THEN AtOnce ELSE AtAnyTime

-----------------------------------------------------------------------------
(* The invariants, numbered as in docs/protocol.md. *)

Versions == 1..Len(log)
Summed == {v \in Versions : log[v].decision.ids # {}}
Gradients(v) == log[v].decision.drafts

I1_OneDecision == \A v \in Versions : log[v].version = v

I2_OnlyDecidedApplied ==
    \A s \in Everyone : \A update \in stager[s].updates :
        /\ update.version \in Versions
        /\ \A p \in Pieces : update.mean[p] \in {NoMean, log[update.version].decision.mean[p]}

I3_AgreedBase ==
    \A v \in Versions : \A draft \in Gradients(v) :
        draft.base = v - 1 /\ draft.state = "agreed" /\ <<draft, "weights">> \notin flawed

I4_OnlyMembers == \A v \in Versions : \A id \in log[v].decision.ids : id[1] \notin log[v].lost

\* Both ways: a gradient that was called applied is in that version and no other.
I5_TrueVerdicts ==
    \A verdict \in told : {v \in Versions : verdict[1] \in Gradients(v)} = {verdict[2]} \ {0}

I6_OneVectorAnId == \A piece \in pieces : {term[2] : term \in piece.terms} = partials[piece.id].drafts

I7_OnlySubmitted ==
    \A v \in Versions : \A draft \in Gradients(v) :
        /\ HasSubmitted(draft) \/ \E verdict \in told : verdict[1] = draft
        /\ <<draft, "grad">> \notin flawed

I8_ExactMean ==
    \A v \in Summed, p \in Pieces :
        LET mean == log[v].decision.mean[p] IN
        {term[2] : term \in mean} = Gradients(v) /\ Cardinality(mean) = Cardinality(Gradients(v))

\* Of the latest version. A dead stager counts: the promise is to outlive one death, and that was it.
I9_TwoCopies ==
    \A v \in Summed \cap {Len(log)}, p \in Pieces :
        LET decision == log[v].decision
            Has(s) == \/ \E update \in stager[s].updates : update.version = v /\ update.mean[p] = decision.mean[p]
                      \/ stager[s].order.plan.attempt = decision.attempt /\ stager[s].mean[p] = decision.mean[p]
        IN  Cardinality({s \in Everyone : Has(s)}) >= 2
=============================================================================
