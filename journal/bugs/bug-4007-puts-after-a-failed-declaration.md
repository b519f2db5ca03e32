# Bug 4007: after a failed `declare`, a mesh went in as rows

**How it showed.** A Fortran `declare` failed for the length of `origin`. The kind's puts succeeded, and trainers got lines of the mesh.

**Who found it.** Independent review and testing.

**Cause.** The module refused such lists by itself, and the C library, which remembers a failed declaration, never heard of it. Python had no such rule at all.

**Fix.** The module hands the library a declaration that it must refuse. Python has the library's rule.

**Cost.** A Python program that catches the error of a kind's first `declare` can no longer put that kind.

**Test.** `test_a_mesh_whose_declaration_failed_does_not_go_in_as_rows`, now for Python and C, and `tests/clients/mistakes.f90`.

**Tried by a second tester.** In Python, a second `declare` that raises now also stops the puts of a kind that had only attributes. A narrower rule was tried, and taken back, since C has always had this one.
