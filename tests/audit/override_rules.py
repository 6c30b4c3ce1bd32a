"""The promises about overrides: when they come and go."""

import math

from answer_rules import durations_ms
from rule import case, rule

OVERRIDE_S = 10
WATCHED_M = 20
# `map revise` moves a node by up to 4 m.
SAME_ROAD_M = 5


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
        self.settings, self.removals, lists, looks = (
            [call for call in calls if call.method == method]
            for method in ("SetOverride", "RemoveOverride", "ListOverrides", "Matrix")
        )
        lacking = maps_that_lack_roads(calls[0].about["override"], lists)
        looks = [look for look in looks if look.ok]
        lifted = self.removals[0].sent if self.removals else math.inf
        # An override is excused only where its road is reported as missing, and the answer shows that it is.
        self.while_set = [
            look
            for look in looks
            if look.received < lifted and (look.reply["snapshot"].get("map") not in lacking or finds_the_road(look))
        ]
        self.after_removal = [look for look in looks if look.sent > lifted]

    def shows_in(self, look):
        expected_ms = WATCHED_M * 3600 / self.settings[0].request["speedKmh"]
        return math.isclose(durations_ms(look)[0], expected_ms, rel_tol=0.05)


def overrides(record):
    return [Override(calls) for calls in record.grouped("override").values()]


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
