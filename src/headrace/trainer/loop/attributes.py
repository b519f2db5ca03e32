"""The attributes of samples whose bridge joined its stream too late to hear them all.

A loop that reads none is right without them. One that asks for a missing unit must not go on with a default.
"""

from typing import Any, NoReturn

from headrace.core.columns import MISSED
from headrace.core.errors import HeadraceError


class PartialAttributes(dict[str, Any]):
    """Has those that arrived, and will not say that any other is absent."""

    def __missing__(self, name: object) -> NoReturn:
        raise HeadraceError(
            f"These samples' bridge joined its stream late, and may have missed the attribute {name!r}: "
            "set the writer's RendezvousReaderCount to the number of bridges, and start both again. "
            "If the bridge was restarted, or the writer has FirstTimestepPrecious, set `fixed_units = true` "
            "in the bridge's file, provided that no unit ever changes."
        )

    def __contains__(self, name: object) -> bool:
        return super().__contains__(name) or self.__missing__(name)

    def get(self, name: str, default: Any = None, /) -> Any:
        return self[name]


def guarded(attributes: dict[str, Any]) -> dict[str, Any]:
    if not attributes.pop(MISSED, False):
        return attributes
    return {owner: PartialAttributes(own) for owner, own in attributes.items()}
