"""The file of kinds that a replay is given. It is a bridge's file, with the rest of `declare`'s arguments."""

import tomllib
from pathlib import Path
from typing import Annotated, Any

import msgspec
from msgspec import Meta, Struct

from headrace.bridge.settings import COUNT, BridgeSettings, Declared, Kind
from headrace.core.errors import HeadraceError


def _declared_keys(kind: dict[str, Any]) -> list[str]:
    keys = [key for key in Declared.__struct_fields__ if key in kind]
    return [key for key in keys if key != "match" or "particles" in keys]


class ReplaySettings(Struct, frozen=True):
    bridge: BridgeSettings
    declared: dict[str, Declared]  # by kind

    @property
    def kinds(self) -> dict[str, Kind]:
        return self.bridge.kinds

    @property
    def shared(self) -> set[str]:
        return {name for each in self.declared.values() for name in each.shared_names}

    @property
    def uncut(self) -> set[str]:
        return {name for each in self.declared.values() for name in each.uncut}

    @staticmethod
    def load(path: Path) -> "ReplaySettings":
        try:
            content = tomllib.loads(path.read_text("utf-8-sig"))
            kinds = msgspec.convert(content, _Kinds).kinds
            own = {name: {key: kind.pop(key) for key in _declared_keys(kind)} for name, kind in kinds.items()}
            bridge = msgspec.convert(content | {"kinds": kinds}, BridgeSettings)
            return ReplaySettings(bridge, msgspec.convert(own, dict[str, Declared]))
        except OSError as error:
            raise HeadraceError(f"Cannot read {path} ({error.strerror}): name the file of kinds.") from None
        except (ValueError, msgspec.ValidationError) as error:
            raise HeadraceError(f"Correct {path}: {error}.") from None

    @property
    def step(self) -> str | None:
        """The dataset or attribute that has the simulation's step."""
        return None if self.bridge.step in (None, COUNT) else str(self.bridge.step).strip("/")


class _Kinds(Struct):
    kinds: Annotated[dict[str, dict[str, Any]], Meta(min_length=1)]
