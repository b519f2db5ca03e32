------------------------------ MODULE Telling ------------------------------
(* A row is told of a version before the leader has done its books: protocol/round/telling.py.

   One stager seals a partial sum on each version that it hears of, whose id is the number of the version that it
   is for. Plans may have it or not. Any assignment may be lost, and the row's last may have an earlier plan than
   the one that is decided.

   Each guard of the protocol is written Guard("name", condition). Planting the bug of that name removes it. *)
EXTENDS Integers

CONSTANTS MaxVersion, MaxAttempt, Bug

VARIABLES version, counted,  \* the latest, and the stager's partial sums in all of them
          plan, attempts,    \* the open round's, and how many there have been
          books,             \* its partial sums in the last version that had any, and how far the books go
          last, sent,        \* the row's latest assignment, and all of them
          heard, verdicts    \* the stager's version, and what it has told its trainer of each partial sum

Guard(name, condition) == Bug = name \/ condition
NoPlan == [attempt |-> 0, partials |-> {}]
Fresh == [version |-> version, plan |-> plan, used |-> books.used]

Init ==
    /\ version = 0 /\ counted = {} /\ plan = NoPlan /\ attempts = 0 /\ books = [version |-> 0, used |-> {}]
    /\ last = Fresh /\ sent = {} /\ heard = 0 /\ verdicts = {}

Plan ==
    /\ books.version = version /\ attempts < MaxAttempt /\ attempts' = attempts + 1
    /\ \E partials \in SUBSET ({heard + 1} \cap {version + 1}) :
           plan' = [attempt |-> attempts', partials |-> partials]
    /\ UNCHANGED <<version, counted, books, last, sent, heard, verdicts>>

Broadcast ==
    /\ Guard("broadcasts_before_the_books", books.version = version)
    /\ last' = Fresh /\ sent' = sent \cup {last'}
    /\ UNCHANGED <<version, counted, plan, attempts, books, heard, verdicts>>

Told == [version |-> version + 1, plan |-> NoPlan,
         used |-> last.plan.partials \cup (IF Bug = "drops_earlier_verdicts" THEN {} ELSE last.used)]

Land ==
    /\ books.version = version /\ plan # NoPlan /\ version < MaxVersion
    /\ version' = version + 1 /\ counted' = counted \cup plan.partials
    /\ sent' = IF Guard("copies_another_plan", last.plan.attempt = plan.attempt) THEN sent \cup {Told} ELSE sent
    /\ UNCHANGED <<plan, attempts, books, last, heard, verdicts>>

DoBooks ==
    /\ books.version < version /\ plan' = NoPlan
    /\ books' = [version |-> version, used |-> IF plan.partials = {} THEN books.used ELSE plan.partials]
    /\ UNCHANGED <<version, counted, attempts, last, sent, heard, verdicts>>

Obey ==
    /\ \E order \in sent :
           /\ order.version > heard /\ heard' = order.version
           /\ verdicts' = verdicts \cup {<<heard + 1, heard + 1 \in order.used>>}
    /\ UNCHANGED <<version, counted, plan, attempts, books, last, sent>>

Next == Plan \/ Broadcast \/ Land \/ DoBooks \/ Obey

-----------------------------------------------------------------------------
(* The invariants, numbered as in docs/protocol.md. *)

I5_ToldFirstIsTrue == \A verdict \in verdicts : verdict[2] = (verdict[1] \in counted)
=============================================================================
