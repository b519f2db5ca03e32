"""What a run stores: the ledger's records and checkpoints, and the migrations from earlier formats."""
