------------------------------ MODULE Receipts ------------------------------
(* Receipts that go ahead of their version: protocol/log/receipts.py, protocol/log/commit_log.py and ledger/fold.py.

   One partial sum is announced with any forecast, and sealed with the receipt "true". A leader may file what it
   has heard at any time, or leave it for etcd. Its successor knows nothing of what it filed, and what was in no
   named segment is gone. A behaviour ends with the version.

   Each guard of the protocol is written Guard("name", condition). Planting the bug of that name removes it. *)
EXTENDS Integers, Sequences

CONSTANTS MaxTerm, MaxFilings, Bug

VARIABLES term,
          filed,     \* the last bytes that this leader has filed, or "none"
          pending,   \* what it has filed in segments that are not named yet
          ledger,    \* what the named segments have, in order
          proposed,  \* "no", or the receipt as the version has it: "none" if it is left out
          decided

Guard(name, condition) == Bug = name \/ condition

Init == term = 1 /\ filed = "none" /\ pending = <<>> /\ ledger = <<>> /\ proposed = "no" /\ decided = FALSE

File ==
    /\ Len(ledger \o pending) < MaxFilings
    /\ Guard("files_over_a_proposal", proposed = "no")
    /\ filed' \in {"true", "wrong"} /\ pending' = Append(pending, filed')
    /\ UNCHANGED <<term, ledger, proposed, decided>>

Name ==
    /\ pending # <<>> /\ ledger' = Append(ledger, Head(pending)) /\ pending' = Tail(pending)
    /\ UNCHANGED <<term, filed, proposed, decided>>

Propose ==
    /\ proposed = "no"
    /\ proposed' = IF filed # "none" /\ Guard("goes_by_the_id", filed = "true") THEN "none" ELSE "true"
    /\ UNCHANGED <<term, filed, pending, ledger, decided>>

Decide ==
    /\ proposed # "no" /\ Guard("decides_before_the_segment", pending = <<>>)
    /\ decided' = TRUE /\ UNCHANGED <<term, filed, pending, ledger, proposed>>

TakeOver ==
    /\ term < MaxTerm /\ term' = term + 1 /\ filed' = "none" /\ pending' = <<>> /\ proposed' = "no"
    /\ UNCHANGED <<ledger, decided>>

Next == ~decided /\ (File \/ Name \/ Propose \/ Decide \/ TakeOver)

-----------------------------------------------------------------------------
(* The invariants, numbered as in docs/protocol.md. *)

Read == IF proposed = "none" /\ ledger # <<>> THEN ledger[Len(ledger)] ELSE proposed
I15_TheLedgerReadsTheSealedReceipt == decided => Read = "true"
=============================================================================
