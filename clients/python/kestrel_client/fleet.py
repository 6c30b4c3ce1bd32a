"""Keeps a fleet's hints."""

from collections.abc import Hashable, Mapping
from dataclasses import replace
from typing import Any

from .calls import Point
from .client import Client
from .sizes import MAX_QUICK_PLACINGS


def _without_hinted_fields(fix: Point) -> Point:
    """Drops the fields that a hint stands for. All others must be sent with the hint as they were."""
    return replace(fix, unix_ms=None, speed=None, accuracy=None, trail=(), previous_hint="")


class Fleet:
    """Drivers of one profile, so that each fix is placed once and no trail is sent. For one thread at a time."""

    def __init__(self, client: Client, profile: str = "car") -> None:
        self._client = client
        self._profile = profile
        self._points: dict[Hashable, Point] = {}
        # The newest whole hints. One outlasts a fix that was off the map or whose call failed.
        self._hints: dict[Hashable, str] = {}

    def update(self, fixes: Mapping[Any, Point]) -> None:
        """Places each driver's newest fix, which needs its `unix_ms`.

        If a call fails, the drivers still have their new fixes, which are placed as lone points.
        """
        for driver, fix in fixes.items():
            self._points[driver] = _without_hinted_fields(fix)
        drivers = list(fixes)
        for first in range(0, len(drivers), MAX_QUICK_PLACINGS):
            part = drivers[first : first + MAX_QUICK_PLACINGS]
            points = [replace(fixes[driver], previous_hint=self._hints.get(driver, "")) for driver in part]
            for driver, hint in zip(part, self._client.place(points, profile=self._profile).hints):
                if hint:
                    self._hints[driver] = hint
                    self._points[driver] = replace(self._points[driver], hint=hint.partition("~")[0])

    def __getitem__(self, driver: Hashable) -> Point:
        """The driver's newest fix with its hint, as a point of any call."""
        return self._points[driver]

    def forget(self, driver: Hashable) -> None:
        self._points.pop(driver, None)
        self._hints.pop(driver, None)
