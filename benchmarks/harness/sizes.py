"""The kinds of sample that the benchmarks of the sample path are run with."""

from benchmarks.harness.workload import Field, Kind


def _tiles(*shape: int) -> Kind:
    return Kind("tiles", 1.0, (Field("field", "float32", shape),))


SIZES = {
    "64kb": _tiles(4, 16, 16, 16),
    "1kb": _tiles(4, 8, 8),
    "4mb": _tiles(4, 64, 64, 64),
    # From nothing to 128 KB, and 64 KB on average.
    "ragged": Kind("particles", 1.0, (Field("xv", "float32", (6,)), Field("tag", "int64", ())), 2048),
}
