"""The messages by which a link takes on more connections. Only transport/striping.py sees them."""

from headrace.core.bounds import Natural
from headrace.core.messages.base import Message


class WantStripes(Message):
    """The dialer gives its link a name, by which stripes can join it. The listener agrees by repeating it."""

    link: Natural


class AddStripe(Message):
    """The first message on a connection that would join that link. The listener agrees by repeating it."""

    link: Natural


class FrameNumber(Message):
    """The place, among all that a link sends, of the next frame on this stripe; or that of the link's end."""

    number: Natural
    is_end: bool = False
