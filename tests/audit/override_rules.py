"""The promises about overrides: when they come and go."""

import math

from answer_rules import durations_ms
from rule import case, rule

OVERRIDE_S = 10
WATCHED_M = 20
# `map revise` moves a node by up to 4 m.
SAME_ROAD_M = 5
# A look at a closure is a matrix from the road and from before it, to the road and to beyond it.
ALONG, LEAVING, ENTERING = 0, 1, 2
# The way along the road is WATCHED_M, give or take 6 m at each end near a junction. A way round is at least twice that.
ALONG_M = 8, 33
LAST_OFFSET = 65535


def moves(call):
    return {(point["side"], point.get("index", 0)): point for point in call.reply.get("moved", [])}


def is_barred(look):
    """Whether the pickup on the watched road was moved, or is not reached by driving along the road."""
    least_m, most_m = ALONG_M
    along_m = look.reply["distancesM"][ALONG]
    return ("target", 0) in moves(look) or not least_m <= along_m <= most_m


def open_road(call):
    """If the call is a closure's look, and finds the road open: the segment to be closed, and its copies."""
    if not (call.method == "Matrix" and "map" in call.about and call.ok):
        return []
    positions = call.reply["targetPositions"][0].get("positions", [])
    is_between_junctions = all(0 < at.get("offset", 0) < LAST_OFFSET for at in positions)
    if is_barred(call) or not finds_the_road(call) or not is_between_junctions:
        return []
    return sorted(at.get("segment", 0) for at in positions)


def maps_that_lack_roads(name, lists):
    listed = (override for call in lists for override in call.reply.get("overrides", []) if override["name"] == name)
    return {missing["map"] for override in listed for missing in override.get("missing", [])}


def finds_the_road(look):
    """Whether the look's first source and target lie where they were meant to, on a road that runs the way watched."""
    start, end = look.reply["sourcePositions"][0], look.reply["targetPositions"][0]
    if not all(place.get("positions") and place.get("distanceM", 0) <= SAME_ROAD_M for place in (start, end)):
        return False
    first, last = start["positions"][0], end["positions"][0]
    return first.get("segment") != last.get("segment") or first.get("offset", 0) < last.get("offset", 0)


class Override:
    """The life of one override: its changes, and the looks at its road while it was set and after it was removed."""

    def __init__(self, calls):
        self.calls = calls
        self.settings, self.removals, lists, looks = (
            [call for call in calls if call.method == method]
            for method in ("SetOverride", "RemoveOverride", "ListOverrides", "Matrix")
        )
        self._lacking = maps_that_lack_roads(calls[0].about["override"], lists)
        self.looks = [look for look in looks if look.ok]
        lifted = self.removals[0].sent if self.removals else math.inf
        self.while_set = [look for look in self.looks if look.received < lifted and self.is_on_map(look)]
        self.after_removal = [look for look in self.looks if look.sent > lifted]

    def is_on_map(self, look):
        """False only where the road is reported as missing, and the answer shows that it is."""
        return look.reply["snapshot"].get("map") not in self._lacking or finds_the_road(look)

    def shows_in(self, look):
        expected_ms = WATCHED_M * 3600 / self.settings[0].request["speedKmh"]
        return math.isclose(durations_ms(look)[0], expected_ms, rel_tol=0.05)


class Closure(Override):
    def __init__(self, calls):
        super().__init__(calls)
        (point,) = self.settings[0].request["roads"]["points"]
        self.place = point["lon"], point["lat"]

    def shows_in(self, look):
        return is_barred(look)

    def on_first_map(self, looks):
        """Another map may have other ways to the road and from it."""
        return [look for look in looks if look.reply["snapshot"].get("map") == self.calls[0].about["map"]]

    def may_hold(self, call, snapshot):
        """Whether it was set before the call returned, and was not seen to be lifted by that snapshot."""
        closed = [look.snapshot for look in self.looks if self.shows_in(look)]
        lifted = [look.snapshot for look in self.after_removal if look.snapshot > max(closed, default=0)]
        return self.settings[0].sent < call.received and snapshot < min(lifted, default=math.inf)


def overrides(record):
    lives = record.grouped("override").values()
    return [(Closure if calls[0].request.get("close") else Override)(calls) for calls in lives]


def closures(record):
    return [override for override in overrides(record) if isinstance(override, Closure)]


def is_due(change, look, timeline):
    return look.sent > change.received + OVERRIDE_S and timeline.is_calm(look.sent - OVERRIDE_S, look.received)


@rule("overrides")
def overrides_show_within_ten_seconds(record, timeline):
    for override in overrides(record):
        for look in override.while_set:
            if is_due(override.settings[-1], look, timeline):
                yield case(override.shows_in(look), look.sent, look, "lacks", look.about)


@rule("overrides")
def overrides_are_in_every_later_snapshot(record, _):
    for override in overrides(record):
        first = min((look.snapshot for look in override.while_set if override.shows_in(look)), default=math.inf)
        for look in override.while_set:
            if look.snapshot > first:
                yield case(override.shows_in(look), look.sent, look, "has lost", look.about)


@rule("overrides")
def removed_overrides_are_gone_within_ten_seconds(record, timeline):
    for override in overrides(record):
        # A setting whose outcome was unknown may still be made after the removal.
        for look in override.after_removal if len(override.settings) == 1 else []:
            if is_due(override.removals[-1], look, timeline):
                yield case(not override.shows_in(look), look.sent, look, "still has", look.about)
