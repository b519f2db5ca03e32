"""One TLS handshake from a stranger crashes the etcd that Headrace installs on Debian 12.

Promised: without the secret nobody can command a process. Strangers are said to be able to hold connections to etcd open,
"enough" of which would stall the run, and the keeper then logs an error (docs/reference/guarantees.md).

What happens: `python -m headrace.keeper.etcd.binary` prefers the distribution's package to the release that it pins.
Debian 12's is built with Go 1.19.8, which panics while it checks a client's certificates if one has a kind of key that it
does not know, such as Ed448 (CVE-2024-24783, fixed in Go 1.21.8). The keeper starts etcd again, so the stranger repeats
that: one connection at a time is enough to stop all training, and no log speaks of strangers. The keeper also takes the
crash for damaged data, so where there is a quorum that member's copy is wiped.

Cause: `is_safe` (storage/etcd/process.py) looks at etcd's version and not at Go's, which `etcd --version` prints too;
`install` (storage/etcd/install.py) tries `_from_apt` first.
"""

import time
from datetime import datetime

import psutil
from _common import *
from cryptography import x509
from cryptography.hazmat.primitives.asymmetric import ed448, ed25519
from cryptography.hazmat.primitives.serialization import Encoding, NoEncryption, PrivateFormat

ATTACK_S = 15


def chain(other_key):
    """Two self-made certificates of one name, and the first one's key."""
    name, key = x509.Name.from_rfc4514_string("CN=stranger"), ed25519.Ed25519PrivateKey.generate()
    certificates = [
        x509.CertificateBuilder(name, name, each.public_key(), 1, datetime(2000, 1, 1), datetime(2100, 1, 1))
        .sign(key, None)
        .public_bytes(Encoding.PEM)
        for each in (key, other_key)
    ]
    return b"".join(
        [*certificates, key.private_bytes(Encoding.PEM, PrivateFormat.PKCS8, NoEncryption())]
    ).decode()


def call(ports, pem):
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    os.write(file := os.memfd_create("chain"), pem.encode())
    context.load_cert_chain(f"/proc/self/fd/{file}")
    say("calling")
    while True:
        for port in ports:
            try:
                with context.wrap_socket(socket.create_connection(("127.0.0.1", port), 1)) as sock:
                    sock.recv(1)
            except OSError:
                pass
        time.sleep(0.1)


def under_calls(place, run, ports, pem, seconds):
    """How many times etcd was started again, and the longest that training stood still."""
    keeper, seen = psutil.Process(run.pid("keeper-0")), set()
    with stranger(call, ports, pem) as other:
        hear(other)
        began = time.time()
        while time.time() < began + seconds:
            seen |= {child.pid for child in keeper.children()}
            time.sleep(0.02)
        return len(seen) - 1, longest_gap(place, "steps", began, time.time())


def check():
    with workplace() as place, live_run(place) as run:
        (etcd,) = psutil.Process(run.pid("keeper-0")).children()
        ports = tcp_ports(etcd.pid)
        control = under_calls(place, run, ports, chain(ed25519.Ed25519PrivateKey.generate()), 5)
        restarts, halt_s = under_calls(place, run, ports, chain(ed448.Ed448PrivateKey.generate()), ATTACK_S)
        panics = (place / "run/keeper-0/etcd.log").read_text(errors="replace").count("panic: ")
    if control[0]:
        raise CannotTell("etcd was restarted in the control too")
    return restarts > 0 and panics > 0, (
        f"in {ATTACK_S} s etcd panicked {panics} times and training stood still for up to {halt_s:.1f} s "
        f"(with an ordinary wrong certificate: no restart, {control[1]:.1f} s)"
    )


if __name__ == "__main__":
    main(check)
