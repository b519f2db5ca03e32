"""`headrace ledger export` ends in a traceback for a run directory named by a timestamp.

Promised (docs/ledger.md): `headrace ledger export RUN_DIR` writes the tables; a mistake gets one sentence.

What happens: with a relative path such as `run-2027-01-05T19:56:00` (from `date -Iseconds`), as RUN_DIR or as `-o`,
pyarrow takes the path for a URI. Every other verb works in that directory.

Cause: ledger/export/tables.py, `Table.__init__`, hands `pq.ParquetWriter` a relative path. (Python 3.12 and later
hide it, since `tempfile` makes the path absolute there.)
"""

from _rig import Place, conclude, last_lines, python

NAME = "run-2027-01-05T19:56:00"

with Place() as place:
    code, said = place.run(
        "run", NAME, "--simulation", python("simulate.py", 20), "--training", python("train.py")
    )
    if code != 0 or place.run("ledger", "export", NAME, "-o", "tables")[0] != 0:
        conclude(2, f"The run or the control's export failed: {last_lines(said)}")
    code, said = place.run("ledger", "export", NAME)
    written = (place.path / NAME / "tables/samples.parquet").exists()
conclude(int(code != 0 or not written), f"Exit {code}, tables written: {written}: {last_lines(said, 1)}")
