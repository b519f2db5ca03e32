"""A process that outlives a change of run.toml gets the certificates of the run as it is now."""

from pathlib import Path

from headrace.core.settings.config import Config, RunSettings
from headrace.core.settings.run import Run
from headrace.transport.tls import contexts


def test_a_change_of_tls_gives_other_certificates():
    before, after = (Run(Path(), Config(RunSettings(tls=tls)), b"s" * 32) for tls in ("control", "all"))
    assert contexts(before).dialer.get_ca_certs(True) != contexts(after).dialer.get_ca_certs(True)
