"""The promise that a point is placed as docs/snapping.md says."""

from itertools import product
from typing import NamedTuple

from closure_rules import surveys
from resnap import placements
from roads import DEFAULT_RADIUS_M, points_of
from rule import case, rule

# Distances are promised to about 1 cm. Two that differ by less than this may be in either order.
DOUBT_M = 0.05
EXACT_TIE_M = 1e-7
ALONG_M = 0.1
OTHER_DIRECTION_M = 20
CENTRE_LINE_M = 0.5
JUNCTION_M = 6
LIKELY_ARM_M = 10
MOST_POSITIONS = 16
LAST_OFFSET = 65535


class Candidate(NamedTuple):
    """The nearest place to a point on one straight piece of a segment."""

    segment: int
    road: int
    piece: int
    is_against_points: bool
    is_copy: bool
    length_m: float
    share: float
    score_m: float
    distance_m: float
    right_m: float
    # If it is near an end of its segment: the ways into and out of the tail's junction, and those of the head's.
    ends: tuple = ()

    @property
    def doubt_along_m(self):
        return ALONG_M + 2 * self.length_m / LAST_OFFSET

    def is_at(self, position):
        off_m = abs(position.get("offset", 0) / LAST_OFFSET - self.share) * self.length_m
        return position.get("segment", 0) == self.segment and off_m <= self.doubt_along_m


class Snap:
    """One point of a call, with the answer's placement and the candidates on the roads that may win."""

    def __init__(self, call, index, placement, candidates, keeps_left):
        self.call, self.index, self.placement = call, index, placement
        self.point, self.positions = points_of(call.request)[index], placement.get("positions", [])
        self._is_target = index >= len(call.request.get("sources", [0]))
        self._radius_m = self.point.get("radiusM", DEFAULT_RADIUS_M)
        self.candidates = self._read(candidates)
        self._kerb_side = -1 if keeps_left else 1
        best_m = min((each.score_m for each in self.candidates), default=0)
        self.winners = [each for each in self.candidates if each.score_m <= best_m + DOUBT_M]

    def _read(self, rows):
        return [each for each in (Candidate(*row) for row in rows) if self._is_target or not each.is_copy]

    def is_at_the_edge_of_its_radius(self):
        return any(each.distance_m > self._radius_m - DOUBT_M for each in self.candidates)

    def outcomes(self, winner):
        """The sets of places that the point may get if the winner wins: one, unless a threshold is in doubt."""
        may_stay_on_road = not winner.ends
        to_ends_m = (winner.share * winner.length_m, (1 - winner.share) * winner.length_m)
        for along_m, rows in zip(to_ends_m, winner.ends):
            if along_m > min(to_ends_m) + 2 * winner.doubt_along_m:
                continue
            arms = self._read(rows)
            slacks = [(JUNCTION_M - along_m, winner.doubt_along_m), (self._radius_m - arms[0].distance_m, DOUBT_M)]
            may_stay_on_road |= any(slack_m < doubt_m for slack_m, doubt_m in slacks)
            if all(slack_m > -doubt_m for slack_m, doubt_m in slacks):
                yield from self._outcomes_at_junction(arms)
        if may_stay_on_road:
            yield from self._outcomes_on_road(winner)

    def _outcomes_at_junction(self, arms):
        least_m = min(arm.score_m for arm in arms)
        for score_doubt_m, side_doubt_m in product((-DOUBT_M, 0, DOUBT_M), repeat=2):
            likely = [arm for arm in arms if arm.score_m <= least_m + LIKELY_ARM_M + score_doubt_m]
            ways = {(arm.road, bool(arm.is_against_points)) for arm in likely}
            kept = {}
            for arm in sorted(likely, key=lambda arm: arm.share):
                is_across = self.point.get("curb") and arm.right_m * self._kerb_side < side_doubt_m - CENTRE_LINE_M
                if not (is_across and (arm.road, not arm.is_against_points) in ways):
                    kept.setdefault(arm.segment, arm)
            yield list(kept.values())

    def _outcomes_on_road(self, winner):
        here = [each for each in self.candidates if (each.road, each.piece) == (winner.road, winner.piece)]
        own = [each for each in here if each.is_against_points == winner.is_against_points]
        other = [each for each in here if each not in own]
        for doubt_m in (-DOUBT_M, DOUBT_M):
            if not other or other[0].score_m > winner.score_m + OTHER_DIRECTION_M + doubt_m:
                yield own
            elif self.point.get("curb") and abs(winner.right_m) > CENTRE_LINE_M + doubt_m:
                yield own if winner.right_m * self._kerb_side > 0 else other
            else:
                yield here

    def has_all_of(self, winner):
        return any(all(any(map(each.is_at, self.positions)) for each in some) for some in self.outcomes(winner))

    def allowed(self):
        return [each for winner in self.winners for some in self.outcomes(winner) for each in some]

    def evidence(self):
        return (self.call, "puts point", self.index, self.point, "at", self.placement, "with", self.candidates)


def snaps(record):
    calls = {call.id: call for call in record.calls}
    all_surveys = surveys(record)
    for scores in record.scores:
        call = calls[scores.call]
        holding = [survey for survey in all_surveys if survey.may_hold(call)]
        for index, (placement, candidates) in enumerate(zip(placements(call), scores.candidates)):
            snap = Snap(call, index, placement, candidates, scores.keeps_left)
            # The rules for closures judge the points on a road that one has shut in or cut off.
            is_barred = any(survey.may_bar(snap.point, {each.segment for each in snap.allowed()}) for survey in holding)
            if not is_barred and not snap.is_at_the_edge_of_its_radius():
                yield snap


@rule("snapping")
def positions_are_on_a_road_that_scores_least(record, _):
    for snap in snaps(record):
        if snap.positions:
            allowed = snap.allowed()
            is_allowed = all(any(each.is_at(position) for each in allowed) for position in snap.positions)
            yield case(is_allowed, snap.call.sent, *snap.evidence())


@rule("snapping")
def points_get_all_their_positions(record, _):
    for snap in snaps(record):
        if snap.call.method == "Matrix" and snap.winners and len(snap.positions) < MOST_POSITIONS:
            has_all = False
            for winner in snap.winners:
                ties = [each for each in snap.winners if abs(each.score_m - winner.score_m) < EXACT_TIE_M]
                roads = {each.road for each in ties}
                has_all |= roads == {each.road for each in ties if snap.has_all_of(each)}
            yield case(has_all, snap.call.sent, *snap.evidence())


@rule("snapping")
def points_are_unplaced_only_with_no_road_in_their_radius(record, _):
    for snap in snaps(record):
        if snap.call.method == "Matrix":
            sources = len(snap.call.request["sources"])
            name = ("source", snap.index) if snap.index < sources else ("target", snap.index - sources)
            listed = {(each["side"], each.get("index", 0)) for each in snap.call.reply.get("unplaced", [])}
            yield case((name in listed) == (not snap.positions) == (not snap.winners), snap.call.sent, *snap.evidence())


@rule("snapping")
def points_are_as_far_from_their_road_as_stated(record, _):
    for snap in snaps(record):
        if snap.call.method == "Matrix" and snap.positions:
            stated_m = snap.placement.get("distanceM", 0)
            is_right = any(abs(each.distance_m - stated_m) <= DOUBT_M for each in snap.allowed())
            yield case(is_right, snap.call.sent, *snap.evidence())
