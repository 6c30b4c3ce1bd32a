"""Keeps a fleet's hints."""

import math
from collections import defaultdict
from collections.abc import Hashable, Mapping
from dataclasses import replace
from typing import Any

from .calls import Point, on_wire
from .client import Client
from .sizes import MAX_QUICK_PLACINGS


# A time that differs from the newest by more than this may be from a clock that has been set.
_LEAP_MS = 60_000
# Late fixes with no prompt one between them are believed once they span this long.
_LONGEST_LATE_MS = 75_000


class _Clock:
    """Tells which of a driver's fixes are late, and which show that the phone's clock has been put back."""

    def __init__(self) -> None:
        self._newest_ms = 0.0
        # If the newest fix has leapt ahead and none has followed it yet, the time before it.
        self._before_leap_ms = math.inf
        # The earliest of the far older fixes that have come since the newest.
        self._doubted_ms = math.inf

    def takes(self, fix_ms: float) -> bool:
        if 0 < fix_ms < self._newest_ms and not self._was_put_back(fix_ms):
            return False
        if fix_ms != self._newest_ms:
            self._before_leap_ms = self._newest_ms if fix_ms > self._newest_ms + _LEAP_MS else math.inf
        self._newest_ms, self._doubted_ms = fix_ms, math.inf
        return True

    def _was_put_back(self, fix_ms: float) -> bool:
        if self._newest_ms - fix_ms <= _LEAP_MS:
            return False
        self._doubted_ms = min(self._doubted_ms, fix_ms)
        # Two fixes that go on from before a lone leap outweigh it.
        return fix_ms - self._doubted_ms >= _LONGEST_LATE_MS or self._before_leap_ms < self._doubted_ms < fix_ms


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
        drivers = [driver for driver, fix in fixes.items() if self._clocks[driver].takes(max(fix.unix_ms or 0, 0))]
        for driver in drivers:
            fix = fixes[driver]
            profile = fix.profile or on_wire(self._profile)
            # The hint stands for the earlier fixes. The time, speed and accuracy stay, as Navigate reads them.
            self._points[driver] = replace(fix, trail=(), previous_hint="", profile=profile)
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
