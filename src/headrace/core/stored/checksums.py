"""Checksums for the small JSON files in a keeper's directory, which are not named by their digests.

The checksum is the object's last key, and covers every byte before it. So the file is still plain JSON, and a
flipped bit, a cut or an edit by hand makes it unreadable instead of wrong.
"""

import xxhash

_END = b',"checksum":"%016x"}'
_END_BYTES = len(_END % 0)


def seal_json(content: bytes) -> bytes:
    """`content` is a JSON object with at least one key."""
    return content[:-1] + _END % xxhash.xxh3_64_intdigest(content)


def unseal_json(sealed: bytes) -> bytes:
    """What `seal_json` was given. Raises ValueError if the checksum is missing or wrong."""
    content = sealed[:-_END_BYTES] + b"}"
    if seal_json(content) != sealed:
        raise ValueError("it does not match its checksum")
    return content
