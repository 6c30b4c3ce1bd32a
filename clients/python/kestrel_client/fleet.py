"""Keeps a fleet's hints."""

import math
from collections import defaultdict
from collections.abc import Hashable, Mapping
from dataclasses import replace
from typing import Any

from .calls import Point, on_wire
from .client import Client
from .sizes import MAX_QUICK_PLACINGS


def _without_hinted_fields(fix: Point) -> Point:
    """Drops the fields that a hint stands for. All others must be sent with the hint as they were."""
    return replace(fix, unix_ms=None, speed=None, accuracy=None, trail=(), previous_hint="")


class _Clock:
    """Tells which of a driver's fixes are late. It follows a clock that is put back from the second fix on."""

    def __init__(self) -> None:
        self._newest_ms = 0.0
        self._doubted_ms = math.inf

    def takes(self, fix_ms: float | None) -> bool:
        if fix_ms and fix_ms < self._newest_ms:
            if self._newest_ms - fix_ms <= 60_000:
                return False
            if fix_ms <= self._doubted_ms:
                self._doubted_ms = fix_ms
                return False
        self._newest_ms, self._doubted_ms = fix_ms or 0, math.inf
        return True


class Fleet:
    """Drivers of one profile, so that each fix is placed once and no trail is sent. For one thread at a time."""

    def __init__(self, client: Client, profile: str = "car") -> None:
        self._client = client
        self._profile = profile
        self._points: dict[Hashable, Point] = {}
        # The newest whole hints. One outlasts a fix that was off the map or whose call failed.
        self._hints: dict[Hashable, str] = {}
        self._clocks: dict[Hashable, _Clock] = defaultdict(_Clock)

    def update(self, fixes: Mapping[Any, Point]) -> None:
        """Places each driver's newest fix, which needs its `unix_ms`. One that comes after a newer one is ignored.

        If a call fails, the drivers still have their new fixes, which are placed as lone points.
        """
        drivers = [driver for driver, fix in fixes.items() if self._clocks[driver].takes(fix.unix_ms)]
        for driver in drivers:
            fix = fixes[driver]
            self._points[driver] = replace(_without_hinted_fields(fix), profile=fix.profile or on_wire(self._profile))
        for first in range(0, len(drivers), MAX_QUICK_PLACINGS):
            part = drivers[first : first + MAX_QUICK_PLACINGS]
            # The last three are for the calls that the point goes into, and Place refuses them.
            points = [
                replace(fixes[driver], previous_hint=self._hints.get(driver, ""), profile="", via=(), dwell_ms=0)
                for driver in part
            ]
            for driver, hint in zip(part, self._client.place(points, profile=self._profile).hints):
                if hint:
                    self._hints[driver] = hint
                    self._points[driver] = replace(self._points[driver], hint=hint.partition("~")[0])

    def __getitem__(self, driver: Hashable) -> Point:
        """The driver's newest fix with its hint, as a point of any call. It names any profile but the car's."""
        return self._points[driver]

    def forget(self, driver: Hashable) -> None:
        self._points.pop(driver, None)
        self._hints.pop(driver, None)
        self._clocks.pop(driver, None)
