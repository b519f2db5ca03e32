"""Mutual TLS for etcd, from nothing but the run's secret.

Every keeper derives the same authority and the same certificate, byte for byte (Ed25519 signatures use
no randomness), so nothing is handed out. They are valid at any date, so a wrong clock does no harm.
"""

import ipaddress
import ssl
import tempfile
from collections.abc import Sequence
from datetime import UTC, datetime
from pathlib import Path
from typing import NamedTuple

from cryptography import x509
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.serialization import Encoding, NoEncryption, PrivateFormat
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from headrace.keeper.etcd.addresses import Address, peer_addresses
from headrace.wire.run import Run


class Credentials(NamedTuple):
    authority: Path
    certificate: Path
    key: Path

    def client_context(self) -> ssl.SSLContext:
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.check_hostname = False  # the authority signs one certificate only, which all members use
        context.load_verify_locations(self.authority)
        context.load_cert_chain(self.certificate, self.key)
        return context


def write_credentials(run: Run, index: int, aliases: Sequence[Address] = ()) -> Credentials:
    """Files that are right already are left alone, so this works on a full disk."""
    directory = run.keeper_directory(index) / "tls"
    for private in (directory.parent, directory):
        private.mkdir(parents=True, exist_ok=True)
        private.chmod(0o700)
    paths = Credentials(directory / "authority.pem", directory / "certificate.pem", directory / "key.pem")
    for path, content in zip(paths, _derive(run, aliases), strict=True):
        if not path.exists() or path.read_bytes() != content:
            with tempfile.NamedTemporaryFile(dir=directory, delete=False) as file:  # its mode is 0600
                file.write(content)
            Path(file.name).replace(path)
    return paths


def _derive(run: Run, aliases: Sequence[Address]) -> tuple[bytes, bytes, bytes]:
    signer = Ed25519PrivateKey.from_private_bytes(run.key("etcd/authority"))
    key = Ed25519PrivateKey.from_private_bytes(run.key("etcd/member"))
    signs_certificates = x509.KeyUsage(False, False, False, False, False, True, False, False, False)
    authority = (
        _blank("authority", signer, serial=1)
        .add_extension(x509.BasicConstraints(ca=True, path_length=0), critical=True)
        .add_extension(signs_certificates, critical=True)
    )
    names = [
        x509.IPAddress(ipaddress.ip_address(address.host))
        if address.is_numeric
        else x509.DNSName(address.host)
        for address in (*peer_addresses(run), *aliases)
    ]
    uses = [ExtendedKeyUsageOID.SERVER_AUTH, ExtendedKeyUsageOID.CLIENT_AUTH]
    member = (
        _blank("member", key, serial=2)
        .add_extension(x509.SubjectAlternativeName(names), critical=False)
        .add_extension(x509.ExtendedKeyUsage(uses), critical=False)
        .add_extension(
            x509.AuthorityKeyIdentifier.from_issuer_public_key(signer.public_key()), critical=False
        )
    )
    return (
        authority.sign(signer, None).public_bytes(Encoding.PEM),
        member.sign(signer, None).public_bytes(Encoding.PEM),
        key.private_bytes(Encoding.PEM, PrivateFormat.PKCS8, NoEncryption()),
    )


def _blank(subject: str, key: Ed25519PrivateKey, serial: int) -> x509.CertificateBuilder:
    return (
        x509.CertificateBuilder()
        .subject_name(_name(subject))
        .issuer_name(_name("authority"))
        .public_key(key.public_key())
        .serial_number(serial)
        .not_valid_before(datetime(1960, 1, 1, tzinfo=UTC))
        .not_valid_after(datetime(9999, 12, 31, tzinfo=UTC))
        .add_extension(x509.SubjectKeyIdentifier.from_public_key(key.public_key()), critical=False)
    )


def _name(subject: str) -> x509.Name:
    return x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, f"headrace {subject}")])
