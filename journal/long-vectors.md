# Gradients of more than 2^32 elements

**Problem.** A stager noted the written elements of a gradient in a 32-bit roaring bitmap. To that, any range beyond 2^32 is empty, and so is contained in it.
Those slices were summed before they were written.

A 64-bit bitmap would be right, but has a container for each 65,536 elements, and the stager intersects them at every `Written`.
A backward pass writes a few runs, so `core/stretches.py` keeps only their edges, and its cost does not depend on the model's size.

Other limits were looked for by reading. Frames, chunks, the native sums and the messages' offsets have 64 bits. What has 31 or 32 counts samples, rows or ranks, and is refused beyond that.
A snapshot may have 2^37 bytes, which is 11 billion parameters with Adam.
