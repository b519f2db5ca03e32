"""Derives the run's TLS certificates, for etcd and for links, from its secret and settings alone.

Every process derives the same authority and the same key, byte for byte (Ed25519 signatures use no
randomness), so nothing is handed out. They are valid at any date, so a wrong clock does no harm.
"""

import hmac
import ipaddress
from collections.abc import Sequence
from datetime import UTC, datetime
from typing import NamedTuple

from cryptography import x509
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.serialization import Encoding, NoEncryption, PrivateFormat
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from headrace.core.settings.run import Run


class Certificates(NamedTuple):
    """The authority, the certificate and its key, each in PEM."""

    authority: bytes
    certificate: bytes
    key: bytes


def derive_certificates(run: Run, hosts: Sequence[str] = ()) -> Certificates:
    """`hosts` are the names and addresses that the certificate is valid for. Only etcd checks them."""
    signer = Ed25519PrivateKey.from_private_bytes(_key(run, "authority"))
    key = Ed25519PrivateKey.from_private_bytes(_key(run, "member"))
    signs_certificates = x509.KeyUsage(False, False, False, False, False, True, False, False, False)
    authority = (
        _blank("authority", signer, serial=1)
        .add_extension(x509.BasicConstraints(ca=True, path_length=0), critical=True)
        .add_extension(signs_certificates, critical=True)
    )
    member = _blank("member", key, serial=2)
    if hosts:
        member = member.add_extension(x509.SubjectAlternativeName(map(_host, hosts)), critical=False)
    uses = [ExtendedKeyUsageOID.SERVER_AUTH, ExtendedKeyUsageOID.CLIENT_AUTH]
    member = member.add_extension(x509.ExtendedKeyUsage(uses), critical=False).add_extension(
        x509.AuthorityKeyIdentifier.from_issuer_public_key(signer.public_key()), critical=False
    )
    return Certificates(
        authority.sign(signer, None).public_bytes(Encoding.PEM),
        member.sign(signer, None).public_bytes(Encoding.PEM),
        key.private_bytes(Encoding.PEM, PrivateFormat.PKCS8, NoEncryption()),
    )


def _key(run: Run, purpose: str) -> bytes:
    """A keeper with other settings can reach no other process, so it must not take charge through etcd."""
    return hmac.digest(run.link_key, f"certificate/{purpose}".encode(), "sha256")


def _host(host: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ipaddress.ip_address(host))
    except ValueError:
        return x509.DNSName(host)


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
