"""What `headrace run` shows of the user's programs, and which of their failures end it at once."""

import importlib.metadata
import io
import shlex
import sys

import pytest
from rich.console import Console

import headrace
from headrace.cli.output import MOST_BYTES, ProgramOutput
from headrace.launch.mistakes import is_mistake
from headrace.launch.supervisor import SETTLED_S, Child, FirstFailure
from tests.cli.programs import SAMPLES, simulation, training
from tests.cli.test_verbs import headrace_command, succeed

ENDLESS = simulation(close="", then="time.sleep(300)")


def launch(directory, simulation, training, *options):
    commands = "--simulation", shlex.join(simulation), "--training", shlex.join(training)
    return headrace_command("run", directory, *commands, *options)


@pytest.mark.parametrize(
    ("simulate", "train", "culprit", "error"),
    [
        (ENDLESS, training(batch=8, step="trainer.step(loss), print(los)"), "trainer-0", "NameError"),
        (ENDLESS, training(step="model(torch.ones(3))"), "trainer-0", "RuntimeError"),
        # The other rank never ends, so the run would not close by itself.
        (
            simulation(then="time.sleep(300) if os.environ['HEADRACE_RANK'] == '0' else np.onez(1)"),
            ["sleep", "300"],
            "rank-1",
            "AttributeError",
        ),
    ],
    ids=["a name, after a step", "a shape, before any step", "in one rank of two"],
)
def test_a_mistake_ends_the_run_at_its_first_failure(tmp_path, simulate, train, culprit, error):
    result = launch(tmp_path, simulate, train, "--ranks=2")
    ending = result.stdout.partition(f"\n{culprit} exited with 1:\n")[2]
    assert result.returncode == 1 and "Traceback" in ending and f"\n{error}: " in ending
    assert (tmp_path / "logs" / f"{culprit}.log").read_text().count("Traceback") == 1


def test_a_trainer_that_fails_later_is_restarted_and_all_that_the_programs_print_is_shown(tmp_path):
    fail_once = f"""trainer.step(loss), time.sleep(0.1)
    if trainer.version == 8 and not __import__("os").path.exists("{tmp_path}/failed"):
        open("{tmp_path}/failed", "w").close()
        raise RuntimeError("[bold] device lost")
print("trained", end="")"""
    result = launch(tmp_path, simulation(then="print('simulated')"), training(batch=4, step=fail_once))
    assert result.returncode == 0, result.stdout
    for line in ("rank-0 | simulated", "trainer-0 | RuntimeError: [bold] device lost", "trainer-0 | trained"):
        assert result.stdout.splitlines().count(line) == 1
    totals = headrace.Ledger.open(tmp_path).totals()
    assert totals["used"] + totals["dropped"].get("rolled_back", 0) == SAMPLES


def test_a_script_that_is_not_there_is_reported_even_when_quiet(tmp_path):
    result = launch(tmp_path, ["sleep", "300"], [sys.executable, "trian.py"], "--quiet")
    assert result.returncode == 1 and "can't open file" in result.stdout and " | " not in result.stdout


@pytest.mark.parametrize(
    ("last_words", "lived_s", "expected"),
    [
        ("[1,0]<stderr>:NameError: name 'x' is not defined\nmpirun detected that a process failed", 1, True),
        ("/usr/bin/python3: can't open file 'sim.py'", 1, True),
        ("NameError: name 'x' is not defined", SETTLED_S + 1, False),
        ("ImportError: no FFTW, using NumPy\nFloatingPointError: overflow", 1, False),
        ("the solver diverged", 1, False),
    ],
)
def test_only_an_early_and_final_error_of_wrong_code_is_a_mistake(tmp_path, last_words, lived_s, expected):
    child = Child("rank-0", [], {}, tmp_path / "log")
    child.first_failure = FirstFailure(1, lived_s, last_words)
    assert is_mistake(child, has_trained=lambda: False) is expected


@pytest.mark.parametrize("lived_s", [1, SETTLED_S + 1])
def test_a_trainers_late_error_ends_no_simulation_though_nothing_was_trained(tmp_path, lived_s):
    child = Child("trainer-0", [], {}, tmp_path / "log")
    child.first_failure = FirstFailure(1, lived_s, "RuntimeError: out of memory")
    assert is_mistake(child, has_trained=lambda: False) is (lived_s == 1)


def test_old_lines_floods_and_progress_bars_do_not_fill_the_terminal(tmp_path):
    (logs := tmp_path / "logs").mkdir()
    (logs / "rank-0.log").write_text("from an earlier launch\n")
    output = ProgramOutput(tmp_path, Console(file=(shown := io.StringIO())))
    (logs / "keeper-0.log").write_text("ours\n")
    (logs / "trainer-0.log").write_text("flood\n" * MOST_BYTES + "last\n")
    with (logs / "rank-0.log").open("a", newline="") as log:
        log.write("\r 10%\r100%\r\n")
    with output:
        pass
    first, second, *_, last = lines = shown.getvalue().splitlines()
    assert (first, last) == ("rank-0 | 100%", "trainer-0 | last")
    assert "more is in" in second and len(lines) < MOST_BYTES / 5


def test_the_version_is_the_packages():
    assert succeed("--version") == f"headrace {importlib.metadata.version('headrace')}\n"
