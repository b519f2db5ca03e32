# Bug 5022: a resume gave a fused Adam each moment of another element

**How it showed.** The first job's weight was a transpose, and the second's was not. The weights went far from plain PyTorch's, on every trainer alike.

**Who found it.** Independent review and testing.

**Cause.** A file keeps a transposed tensor so. A loaded moment was laid out as its weight only if that was not contiguous.

**Fix.** The moments of PyTorch's elementwise optimizers, and of any that says it is fused, always get their weight's layout. Others keep the saved one, since a matrix from `qr` must round as it did.

**Cost.** None.

**Test.** `test_fused_moments_follow_their_weights_layout` in `tests/trainer/test_contents.py`.
