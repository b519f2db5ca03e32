"""A mistake ends the bridge with one line that names it, and the step that has it stays out whole."""

import subprocess
from os import environ

import headrace
from tests.system.rig import ENV, HEADRACE, PATIENCE_S, until

GOOD = "[kinds.good]\ntake = ['phi']\n"
N = GOOD + "[kinds.bad]\ntake = ['n']\ntile = [4, 4]"
E = "[kinds.good]\ntake = ['E']\n[kinds.bad]\n"

# The writer's format; its lines, of which the last is bad; the bridge's file; and what the bridge must say.
CASES = [
    ("adios", ["", "missing"], N, "Step 1 lacks 'n' and has 'cycle', 'flow/u'"),
    ("adios", ["", "holed"], N, "filled only part of 'n' in step 1"),
    ("adios", [""], GOOD + "[kinds.bad]\ntake = ['n', 'xv']", "not n (22, 12), xv (19, 6)"),
    ("adios", [""], GOOD + "[kinds.bad]\ntake = ['n']\ntile = [4, 40]", "as large as its tile (4, 40)"),
    ("adios", [""], GOOD + "[kinds.bad]\ntake = ['xv']\ntile = [2, 2]", "blocks of one size"),
    ("adios", [""], GOOD + "[kinds.bad]\ntake = ['title']", "has the type 'string'"),
    ("adios", [""], GOOD + "[kinds.bad]\ntake = ['kind']", "Use `rename`"),
    ("adios", [""], GOOD + "tile = [4, 4]\ntarget_after = 1", 'set it to "@count"'),
    ("adios", [""], "step = 'phi'\n" + GOOD, "one integer from 0 on, not 'phi'"),
    ("adios", ["openPMD 1.1.0"], GOOD, "openPMD-api 0.15 or later"),
    ("adios", ["openPMD 3.0.0 snapshot"], GOOD, "follows openPMD 3.0.0"),
    ("group_based", ["", "retyped"], E + "species = 'electrons'", "it was uint64, and is now int32"),
    ("variable_based", ["", "grown"], E + "take = ['B']", "it was (4, 4), and is now (5, 4)"),
    ("variable_based", ["complex"], "[kinds.bad]", "A/y' is not a number with a shape, or is complex"),
    ("variable_based", [""], "[kinds.bad]\nspecies = 'muons'", "and has 'electrons', 'ions'"),
    (
        "variable_based",
        ["", ""],
        E + "take = ['rho']",
        "`moving = true`",
    ),
]


def test_a_wrong_stream_is_refused_and_nothing_is_half_put(rig):
    rig.launch(training=False)
    for rank, (format, lines, kinds, expected) in enumerate(CASES):
        writer = rig.writer(format, f"s-{rank}")
        options = ["--run", rig.directory, "--node", "feeder-0", "--rank", str(rank)]
        bridge = rig.start([*rig.bridge(kinds, "s-{rank}"), *options], stderr=subprocess.PIPE)
        for line in lines:
            writer.write(mistake=line)
        assert bridge.wait(PATIENCE_S) == 2, expected
        (told,) = [line for line in bridge.stderr.read().splitlines() if " WARNING " not in line]
        assert expected in told
        writer.close()

    until(lambda: len(headrace.Ledger.open(rig.directory).endings()) == len(CASES))
    ledger = headrace.Ledger.open(rig.directory)
    assert set(ledger.endings().values()) == {"aborted"}
    assert [(put.rank, put.step, put.kind) for put in ledger.lots()] == [
        (rank, 0, kind) for rank, case in enumerate(CASES) if len(case[1]) > 1 for kind in ("bad", "good")
    ]


def test_a_wrong_file_library_or_name_is_refused(rig):
    subprocess.run([*HEADRACE, "init", rig.directory], check=True)

    def refusal(kinds, *options, **env):
        command = [*rig.bridge(kinds), "--run", rig.directory, *options]
        done = subprocess.run(command, capture_output=True, text=True, env=environ | ENV | env)
        assert done.returncode == 2
        (told,) = done.stderr.splitlines()
        return told

    assert "unknown field `tiles`" in refusal(GOOD + "tiles = [4]")
    assert "`halo` needs a `tile`" in refusal(GOOD + "halo = 1")
    assert "how many bridges share" in refusal(GOOD, "--rank", "1")
    assert "No writer answered" in refusal("wait_s = 0.2\n" + GOOD)
    (rig.root / "adios2.py").write_text("__version__ = '2.9.0'")
    told = refusal(GOOD, PYTHONPATH=f"{rig.root}:{ENV['PYTHONPATH']}")
    assert "not '2.9.0': run `pip install 'headrace[bridge]'`" in told  # -U would ask PyPI for Headrace
