"""The messages by which a link takes on more connections. No receiver ever sees them."""

from headrace.core.bounds import Name, Natural
from headrace.core.messages.base import Cargo, Message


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
    is_lent: bool = False  # the sender holds that frame's payload until it hears `FramesRead`
    may_be_lent_to: bool = False  # the sender will say `FramesRead` of frames that come the other way


class FramesRead(Message):
    """All frames below this number have been read. It has no number itself. See transport/lending.py."""

    number: Natural


class OwnCards(Message):
    """The first message of a dialer that has cards, so that the listener can try the other ways to it."""

    address: Name


class AvoidCard(Message):
    """Answers that, if the listener has found the way bad by which this link came."""


class Padding(Cargo):
    """The only message on a connection that tries a card. The listener answers with an empty one."""
