"""Bug 790. A slow link or a pause should cost time, and a loop should end with the final model.

A trainer that is behind at the close, and sees no keeper's directory, raises if it first asks for the last
checkpoint after the keepers have exited. They stay for a reader that has begun, but know of none to come.
"""

import shutil
import sys
import tempfile
import time
from contextlib import suppress
from pathlib import Path
from types import SimpleNamespace

sys.path.insert(0, str(Path(__file__).parents[3]))

import headrace
from tests.system.test_leaving import Site, backward, launch, train

with tempfile.TemporaryDirectory() as place:
    directory, afar = Path(place, "run"), Path(place, "afar")
    with launch(directory, update_log_mb=1e-6) as run:
        afar.mkdir(mode=0o700)
        for name in "run.toml", "secret":
            shutil.copy(directory / name, afar)
        model, _, main = Site(run).join()
        _, _, late = Site(SimpleNamespace(directory=afar)).join()
        late.skip(next(late.batches(4)))
        train(model, main, 40)  # more versions than their stager keeps
        headrace.stop(directory, patience_s=0, wait=False)
        for batch in main.batches(4):
            main.step(backward(model, batch))
        time.sleep(15)  # how late it is
        try:
            list(late.batches(4))
        except headrace.HeadraceError as error:
            print(error)
            sys.exit(1 if "closed without this trainer" in str(error) else 2)
        finally:
            main.close()
            with suppress(headrace.HeadraceError):  # it cannot read the ledger either
                late.close()
