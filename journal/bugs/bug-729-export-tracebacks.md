# Bug 729: exports ended in a traceback

**How it showed.** On a full disk, with a colon in a relative path, and for complex128 or sparse tensors in safetensors.

**Who found it.** Independent review and testing.

**Cause.** `torch.save` hides the disk's error behind one of its own. pyarrow took the path for a URI. Only that each value is a tensor was checked.

**Fix.** The disk's error is given. The path is made absolute. safetensors is asked about each kind of tensor first, and the user is sent to a `.pt` file.

**Cost.** None.

**Test.** `tests/cli/test_export_refusals.py`, and `test_a_relative_path_with_a_colon_is_no_uri` in `tests/ledger/test_export.py`.
