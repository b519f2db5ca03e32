------------------------------ MODULE Retrain ------------------------------
(* New trainers take a run over: protocol/recovery/takeovers.py, and stager/samples/undone.py for the samples.

   Recovery.tla has first weights' race with rounds, restores and other leaders. This adds what a retrain does:
   it replaces live trainers, and goes back. Every step is right, so a state is the set of versions in its
   history. One stager holds every sample, and may miss any assignments. The leader, the old trainers and the new
   may crash between any two steps.

   Each guard of the protocol is written Guard("name", condition). Planting the bug of that name removes it. *)
EXTENDS Integers, FiniteSets, Sequences

CONSTANTS Samples, MaxVersion, Bug

VARIABLES log,       \* by version from 1: its history, its script, and the sample that it used fresh or replayed
          kept,      \* the checkpoints' versions
          held,      \* whether a trainer holds the latest version
          offer,     \* what new trainers wait to begin from: a version, Latest, Scratch or None
          attempt,   \* the leader's, for their first weights: the number that those will take, and their source
          heard,     \* the latest version that the stager has heard of
          seen,      \* the samples that it would replay. It would serve the others as fresh.
          retrains   \* each that was made

Guard(name, condition) == Bug = name \/ condition
Scratch == 0
Latest == -1
None == -2
NoAttempt == [number |-> 0, source |-> None]
version == Len(log)
commit == CHOOSE v \in kept : \A other \in kept : other <= v
History(v) == IF v = Scratch THEN {} ELSE log[v].history
UsedIn(v) == {log[u].fresh : u \in History(v)} \ {0}
Made(from, script, fresh, replayed) ==
    Append(log, [history |-> History(from) \cup {version + 1}, script |-> script, fresh |-> fresh, replayed |-> replayed])
Abandoned == {r.version - 1 : r \in {r \in retrains : \A other \in retrains : other.version <= r.version}}

\* First weights, and one update.
Init ==
    /\ log = [v \in 1..2 |-> [history |-> 1..v, script |-> 0, fresh |-> v - 1, replayed |-> 0]]
    /\ kept = {1} /\ held = TRUE /\ offer = None /\ attempt = NoAttempt /\ heard = 2 /\ seen = {1} /\ retrains = {}

\* Rounds pause for an offer, but the leader may hear of that late, so nothing here rests on the pause.
Update ==
    \E sample \in Samples, script \in 0..Cardinality(retrains) :
        /\ version < MaxVersion /\ held /\ heard = version
        /\ Guard("keeps_the_old_trainers", script = Cardinality(retrains))
        /\ log' = IF sample \in seen THEN Made(version, script, 0, sample) ELSE Made(version, script, sample, 0)
        /\ seen' = seen \cup {sample} /\ heard' = version + 1 /\ attempt' = NoAttempt
        /\ UNCHANGED <<kept, held, offer, retrains>>

Hear ==
    /\ heard < version /\ heard' = version
    /\ seen' = CASE Bug = "replays_what_was_undone" -> seen \cup UsedIn(version)
                 [] Bug = "forgets_what_came_back" -> seen \cap UsedIn(version)
                 [] OTHER -> UsedIn(version)
    /\ UNCHANGED <<log, kept, held, offer, attempt, retrains>>

Commit == held /\ kept' = kept \cup {version} /\ UNCHANGED <<log, held, offer, attempt, heard, seen, retrains>>

Thin ==
    \E v \in kept \ {commit} :
        /\ Guard("thins_the_abandoned", v \notin Abandoned)
        /\ kept' = kept \ {v} /\ UNCHANGED <<log, held, offer, attempt, heard, seen, retrains>>

OldTrainersDie == held' = (commit = version) /\ UNCHANGED <<log, kept, offer, attempt, heard, seen, retrains>>

\* A restore has its checkpoint's state, so it stands for that checkpoint here.
Restore ==
    /\ version < MaxVersion /\ ~held /\ held' = TRUE
    /\ log' = Made(commit, Cardinality(retrains), 0, 0) /\ kept' = kept \cup {version + 1}
    /\ attempt' = NoAttempt /\ UNCHANGED <<offer, heard, seen, retrains>>

NewTrainersStart ==
    /\ offer = None /\ offer' \in kept \cup {Latest, Scratch}
    /\ UNCHANGED <<log, kept, held, attempt, heard, seen, retrains>>

NewTrainersDie == offer' = None /\ UNCHANGED <<log, kept, held, attempt, heard, seen, retrains>>
LeaderDies == attempt' = NoAttempt /\ UNCHANGED <<log, kept, held, offer, heard, seen, retrains>>
Wanted == IF offer = Latest THEN commit ELSE offer

Ask ==
    /\ Wanted \in kept \cup {Scratch} /\ attempt' = [number |-> version + 1, source |-> Wanted]
    /\ UNCHANGED <<log, kept, held, offer, heard, seen, retrains>>

Swap ==
    /\ attempt.number = version + 1 /\ version < MaxVersion
    /\ Guard("abandons_what_is_unsaved", commit = version)
    /\ Guard("takes_an_earlier_offers_weights", attempt.source = Wanted)
    /\ log' = Made(attempt.source, Cardinality(retrains) + 1, 0, 0) /\ kept' = kept \cup {version + 1}
    /\ retrains' = retrains \cup {[version |-> version + 1, asked |-> offer]}
    /\ held' = TRUE /\ offer' = None /\ attempt' = NoAttempt /\ UNCHANGED <<heard, seen>>

Next ==
    \/ Update \/ Hear \/ Commit \/ Thin \/ OldTrainersDie \/ Restore
    \/ NewTrainersStart \/ NewTrainersDie \/ LeaderDies \/ Ask \/ Swap

-----------------------------------------------------------------------------
(* The invariants, numbered as in docs/protocol.md. *)

C6_GoesWhereAsked ==
    \A r \in retrains :
        r.asked # None /\ History(r.version) \ {r.version} = History(IF r.asked = Latest THEN r.version - 1 ELSE r.asked)

C6_AbandonedIsKept == Abandoned \subseteq kept

C6_OnlyTheNewScript == \A v \in 2..version : log[v].script >= log[v - 1].script

I13_FreshOnceInAHistory ==
    \A u, v \in History(version) : u # v /\ log[u].fresh # 0 => log[u].fresh # log[v].fresh

I13_ReplaysOnlyWhatIsUsed == \A v \in History(version) : log[v].replayed \in UsedIn(version) \cup {0}
=============================================================================
