"""The attributes of samples whose bridge could not hear them all: it joined late, or SST emptied one.

A loop that reads none is right without them. One that asks for a missing unit must not go on with a default.
"""

from typing import Any, NoReturn

from headrace.core.columns import EMPTIED, MISSED
from headrace.core.errors import HeadraceError


class PartialAttributes(dict[str, Any]):
    """Has those that arrived, and will not say of any other that may have been written that it is absent."""

    def __init__(self, attributes: dict[str, Any] | None = None, may_lack_any: bool = False) -> None:
        given = dict(attributes or {})
        self._emptied = {name for name, value in given.items() if value == EMPTIED}
        self._may_lack_any = may_lack_any
        super().__init__({name: value for name, value in given.items() if name not in self._emptied})

    def __missing__(self, name: object) -> NoReturn:
        self._check(name)
        raise KeyError(name)

    def __contains__(self, name: object) -> bool:
        if not (is_here := super().__contains__(name)):
            self._check(name)
        return is_here

    def get(self, name: str, default: Any = None, /) -> Any:
        return self[name] if name in self else default

    def _check(self, name: object) -> None:
        if name in self._emptied:
            raise HeadraceError(
                f"The attribute {name!r} reached these samples' bridge as an empty text, which is what SST "
                "makes of a list of strings: set the writer's MarshalMethod to BP, or use the plugin."
            )
        if self._may_lack_any:
            raise HeadraceError(
                f"These samples' bridge joined its stream late, and may have missed the attribute {name!r}: "
                "set the writer's RendezvousReaderCount to the number of bridges, and start both again. "
                "If the bridge was restarted, or the writer has FirstTimestepPrecious, set "
                "`fixed_units = true` in the bridge's file, provided that no unit ever changes."
            )


def guarded(attributes: dict[str, Any]) -> dict[str, Any]:
    was_late = bool(attributes.pop(MISSED, False))
    return {
        owner: PartialAttributes(own, was_late)
        if isinstance(own, dict) and (was_late or EMPTIED in own.values())
        else own
        for owner, own in attributes.items()
    }
