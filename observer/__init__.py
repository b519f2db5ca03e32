"""An outside observer: holds what Headrace reports against what really happened.

It was written from the promises and the public API alone. `simulation` and `training` are ordinary user
scripts that write down each public call (`records`). `history` works out from those records which gradient
went into which version (`witness`), `claims` reads what the ledger says, and `checks` compares the two, one
module a promise. No check compares the clocks of two processes, so the records may come from anywhere.
"""
