# A native step, made before the decision

This follows [one-pass](one-pass.md), whose sweep it replaces. `trainer/optimizer/rules.py`, `sweep.py` and `early.py` describe the design.
