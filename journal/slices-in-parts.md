# Slices in parts

**Problem.** Among 448 stagers, a model of 1 M parameters had 240 slices of 17 KB, so that no root had too much to receive.
That cost each stager 509 messages a version each way, nearly all along its row, and most of their time was Python's.

**The change.** Four neighbouring slices with one owner are now the *parts* of one slice of 70 KB (`core/layout.py`). Rows carry the slice, and columns its parts.
A stager then has 145 messages each way (counted).
