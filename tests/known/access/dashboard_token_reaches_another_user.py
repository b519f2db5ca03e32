"""Known bug N52: the dashboard's `--token` shows in `ps`, and a lasting token goes to the port's next holder.

Promise (docs/watching.md): "Every request needs the token". That page states both as limits.

What happens: the dashboard is started with `--token`. Another user reads it in /proc, and the dashboard then
answers that user. With the argument `lasting` it is given as HEADRACE_TOKEN; the dashboard is stopped, another
user listens on its port, and a browser's open page sends the token there, which the next dashboard takes.
`control`: the dashboard makes its own token.

Cause: cli/main.py, `dashboard`, leaves the token in its command line; watch/page/page.js sends it to whoever
answers, and watch/server.py, `Dashboard`, takes the same one after a restart.
"""

import os
import re
import shutil
import socket
import subprocess
import sys
import urllib.error
import urllib.request
from contextlib import suppress
from pathlib import Path

from _rig import CONTROL, Stranger, cli, init, main, until

TOKEN, PORT = os.urandom(8).hex(), 7399


def start(*more, **options):
    dashboard = cli("dashboard", "run", *more, **options)
    until(lambda: "http://" in dashboard.text or dashboard.poll() is not None)
    return dashboard


def tokens_in_ps():
    lines = [path.read_text() for path in Path("/proc").glob("[0-9]*/cmdline")]
    return re.findall(r"--token[\0=]([^\0]+)", "\0".join(lines))


def tokens_sent_to_the_port():
    with socket.create_server(("127.0.0.1", PORT)) as server, suppress(TimeoutError):
        server.settimeout(15)
        return re.findall(r"(?:token=|Bearer )(\w+)", server.accept()[0].recv(4096).decode())
    return []


def opens(token):
    with suppress(urllib.error.URLError):
        direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        return direct.open(f"http://127.0.0.1:{PORT}/overview.json?token={token}", timeout=10).status == 200
    return False


def judge():
    init("run")
    if "lasting" in sys.argv:
        env = os.environ | ({} if CONTROL else {"HEADRACE_TOKEN": TOKEN})
        first = start(env=env)
        browser = [
            shutil.which("chromium"),
            "--headless",
            "--no-sandbox",
            "--user-data-dir=browser",
            "--no-proxy-server",
        ]
        subprocess.Popen(
            [*browser, "--remote-debugging-port=0", re.search(r"http://\S+", first.text)[0]],
            stderr=subprocess.DEVNULL,
        )
        until(lambda: len(subprocess.getoutput(f"ss -Htan state time-wait sport = {PORT}").splitlines()) > 3)
        first.kill()
        first.wait()
        tokens = Stranger(tokens_sent_to_the_port).leave()
        start(env=env)
    else:
        start(*[] if CONTROL else ["--token", TOKEN])
        tokens = Stranger(tokens_in_ps).leave()
    opened = sum(map(opens, tokens))
    return bool(opened), f"another user learnt {len(tokens)} token(s), of which {opened} opened the dashboard"


main(judge)
