"""Holds the places that answers give their points against the rule in src/map/snap_rule.md."""

import json
import subprocess
from itertools import product
from operator import mul
from typing import NamedTuple

from programs import BUILD

DEFAULT_RADIUS_M = 1000
# No road can win that is further off than the answer's by more than all penalties together.
PENALTIES_M = 500 + 500 + 500
# Distances are promised to about 1 cm. Two that differ by less than this may be in either order.
DOUBT_M = 0.05
EXACT_TIE_M = 1e-7
# Scores have single precision, so two that differ by less than this share may be equal.
SAME_SCORE_SHARE = 2**-22
ALONG_M = 0.1
OTHER_DIRECTION_M = 20
CENTRE_LINE_M = 0.5
JUNCTION_M = 6
LIKELY_ARM_M = 10
AS_NEAR_M = 2
# The recorder's points tell neither accuracy nor speed.
JUST_PAST_M = 24
MOUTH_M = 25
HAIRPIN_COSINE = -0.766
MOST_POSITIONS = 16
LAST_OFFSET = 65535
JOINED_FIELDS = "segment", "share", "length_m", "ways_behind"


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
    # The segment and length of each way from which a car may go straight on into this one.
    ways_behind: tuple = ()
    # If it is near an end of its segment: the ways into and out of the tail's junction, and those of the head's.
    ends: tuple = ()
    # The JOINED_FIELDS of each place to which a closure may take the point from here, unless it moves a pickup.
    joined: tuple = ()
    # The rest is of such a way in or out. It meets the junction itself, and not one that counts as one with it.
    is_first: bool = True
    # Both its ends count as the junction.
    is_link: bool = False
    # From the point to the straight line along which it meets the junction.
    line_m: float = 0
    original: int = None
    turns: tuple = ()
    # What it stands for if it is a zone's copy, and else itself.
    model: int = None
    # Of driving at the junction, with a length of 1.
    direction: tuple = (0, 0)
    has_hairpin_ban: bool = False

    @property
    def doubt_along_m(self):
        return ALONG_M + 2 * self.length_m / LAST_OFFSET

    def is_at(self, position):
        off_m = abs(position.get("offset", 0) / LAST_OFFSET - self.share) * self.length_m
        return position.get("segment", 0) == self.segment and off_m <= self.doubt_along_m


def arms_of(places, arms):
    """Those by which the places' segments meet the junction."""
    sides = {(each.segment, each.share > 0.5) for each in places}
    return [arm for arm in arms if arm.is_first and (arm.segment, bool(arm.share)) in sides]


def ways_out(arms, own, has_heading, as_near_m, hairpin_cosine):
    """The segments that a car can get onto within a junction, if it is on its `own` arms."""
    ways_in = {arm.segment: arm for arm in arms if arm.share and not arm.is_copy}
    original = {arm.segment: arm.original for arm in arms}
    links = {arm.segment: arm for arm in arms if arm.is_link}

    def behind(entered):
        for arm in entered:
            for way in ways_in.values():
                is_u_turn = way.road == arm.road and way.segment != arm.segment
                if not is_u_turn and arm.segment in map(original.get, way.turns):
                    yield way
                    if way.is_link and way not in entered:
                        entered.append(way)

    def ahead(ways, banned=()):
        found = [arm.segment for arm in own if not arm.share]
        found += [to for way in ways for to in way.turns if to not in banned]
        for segment in found:
            found += [to for to in links[segment].turns if to not in [*found, *banned]] if segment in links else []
        return set(found)

    faces_both_ways = {arm.road for arm in own if arm.share} & {arm.road for arm in own if not arm.share}
    entered = [arm for arm in own if (arm.is_link if arm.share else arm.road not in faces_both_ways)]
    taken = [arm for arm in own if arm.share] + list(behind(entered))
    if has_heading:
        return ahead(taken)
    as_near = [way for way in ways_in.values() if way.is_first and way.line_m <= as_near_m]
    lawful = ahead(taken) | {arm.model for arm in arms if arm.segment in ahead(taken)}
    banned = [
        out.segment
        for way, out in product(own, arms)
        if way.share and out.is_first and not (out.share or out.is_copy or out.segment in lawful)
        if way.has_hairpin_ban or sum(map(mul, way.direction, out.direction)) > hairpin_cosine
    ]
    return ahead(taken + [way for way in as_near if not ahead(taken).isdisjoint(way.turns)], banned)


class Snap:
    """One point of a call, and its placement. A route's has only the position that was used, and so is not `whole`."""

    def __init__(self, point, is_target, placement, whole=True, is_unplaced=False, moved_m=None, keeps_left=False):
        self.point, self.is_target, self.placement, self.whole = point, is_target, placement, whole
        self.positions, self.is_unplaced, self.moved_m = placement.get("positions", []), is_unplaced, moved_m
        # Where the first leg ends, if this is the start of a route with a waypoint.
        self.stop = None
        self._radius_m, self._kerb_side = point.get("radiusM", DEFAULT_RADIUS_M), -1 if keeps_left else 1

    def questions(self):
        """What the point's roads score, and which ones it was moved past."""
        reach_m = self._radius_m
        if self.whole and self.positions:
            reach_m = min(reach_m, self.placement.get("distanceM", 0) + PENALTIES_M)
        kind, place = "target" if self.is_target else "source", f"{self.point['lon']} {self.point['lat']}"
        return f"{kind} {place} {self.point.get('heading', -1)} {reach_m}\nmoved {place} -1 {self.moved_m or 0}\n"

    def take_scores(self, candidates, nearer=()):
        self.island = candidates[0] if candidates and isinstance(candidates[0], str) else None
        if self.island:
            self.point, candidates = self.point | {"heading": -1}, candidates[1:]
        self.candidates, self.nearer = self._read(candidates), nearer
        best_m = min((each.score_m for each in self.candidates), default=0)
        self.winners = [each for each in self.candidates if each.score_m <= best_m + DOUBT_M]
        return self

    def _read(self, rows):
        return [each for each in (Candidate(*row) for row in rows) if self.is_target or not each.is_copy]

    def is_at_the_edge_of_its_radius(self):
        return any(each.distance_m > self._radius_m - DOUBT_M for each in self.candidates)

    def is_at_a_junction(self):
        return all(position.get("offset", 0) in (0, LAST_OFFSET) for position in self.positions)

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
            if all(slack_m > -doubt_m for slack_m, doubt_m in slacks) and not self._loses_tie(winner, arms):
                for likely in self._likely_arms(arms):
                    for kept in [likely] if self.is_target else self._in_reach(likely, rows, winner):
                        yield list({arm.segment: arm for arm in sorted(kept, key=lambda arm: -arm.share)}.values())
        if may_stay_on_road:
            yield from self._outcomes_on_road(winner)

    def ties_with(self, winner):
        """A place a millimetre short of a junction scores all but the same as the junction, and yet is no tie."""
        alike = [each for each in self.winners if (each.share in (0, 1)) == (winner.share in (0, 1))]
        return [each for each in alike if abs(each.score_m - winner.score_m) < EXACT_TIE_M]

    def _loses_tie(self, winner, arms):
        """Whether a source at this junction must be on another road, however the thresholds in doubt turn out."""
        if self.is_target:
            return False
        own = [rank for each in self.winners if each.road == winner.road for rank in self._ranks(each, arms)]
        rivals = [list(self._ranks(each, arms)) for each in self.ties_with(winner) if each.road != winner.road]
        return any(own and ranks and max(ranks) < min(own) for ranks in rivals)

    def _ranks(self, winner, arms):
        """Its road's possible ranks in a tie. The least wins: likely, a way in, free to turn, the lowest segment."""
        minds_bans = self.point.get("heading", -1) == -1
        likely_m = min(arm.score_m for arm in arms) + LIKELY_ARM_M
        for places, doubt_m in product(self._outcomes_on_road(winner), (-DOUBT_M, DOUBT_M)):
            if own := arms_of(places, arms):
                yield min(
                    (arm.score_m > likely_m + doubt_m, not arm.share, minds_bans and arm.has_hairpin_ban, arm.segment)
                    for arm in own
                )

    def _likely_arms(self, arms):
        least_m = min(arm.score_m for arm in arms)
        for score_doubt_m, side_doubt_m in product((-DOUBT_M, 0, DOUBT_M), repeat=2):
            likely = [arm for arm in arms if arm.score_m <= least_m + LIKELY_ARM_M + score_doubt_m]
            ways = {(arm.road, bool(arm.is_against_points)) for arm in likely}
            kept = []
            for arm in likely:
                is_across = self.point.get("curb") and arm.right_m * self._kerb_side < side_doubt_m - CENTRE_LINE_M
                if not (is_across and (arm.road, not arm.is_against_points) in ways):
                    kept.append(arm)
            yield kept

    def _in_reach(self, likely, rows, winner):
        """What a source keeps of a junction's likely arms, if it is on the winner's road."""
        arms, has_heading = [Candidate(*row) for row in rows], self.point.get("heading", -1) != -1
        same_road = [other for other in self.winners if other.road == winner.road]
        ties = [each for other in same_road for each in max(self._outcomes_on_road(other), key=len)]
        for places, doubt_m in product([*self._outcomes_on_road(winner), ties], (-DOUBT_M, DOUBT_M)):
            own = arms_of(places, arms)
            onto = ways_out(
                arms, own, has_heading, winner.distance_m + AS_NEAR_M + doubt_m, HAIRPIN_COSINE + doubt_m / 100
            )
            kept = [arm for arm in likely if onto.issuperset(arm.turns if arm.share else [arm.segment])]
            arriving = [arm for arm in own if arm.share and has_heading]
            loops = {arm.segment for arm in arriving if not arm.is_link}
            yield [arm for arm in (kept if kept == likely else kept + own) if arm.segment not in loops] + arriving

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

    def has_place(self, place):
        """Where two pieces of a winning road tie, as on either side of a bend, each direction may be on either.

        A piece scores as its better direction does. With a heading, that need not be the place's own.
        """
        here = [one for one in self.winners if (one.road, one.piece) == (place.road, place.piece)]
        pieces = {
            one.piece
            for one, own in product(self.winners, here)
            if one.road == own.road and abs(one.score_m - own.score_m) < SAME_SCORE_SHARE * own.score_m
        }
        tied = [one for one in self.candidates if one.segment == place.segment and one.piece in pieces]
        return any(each.is_at(position) for each in [place, *tied] for position in self.positions)

    def has_all_of(self, winner):
        return any(all(map(self.has_place, some)) for some in self.outcomes(winner))

    def allowed(self):
        return [each for winner in self.winners for some in self.outcomes(winner) for each in some]

    def allowed_by_closures(self):
        """The point's own places, those that face back from them, and those at a junction close by."""
        places = self.allowed() + [Candidate(*row) for each in self.winners for rows in each.ends for row in rows]
        places += self.winners  # The kerb may have ruled out their direction, into which a driver can still turn.
        return places + [each._replace(**dict(zip(JOINED_FIELDS, row))) for each in self.winners for row in each.joined]

    def is_on_its_road(self, position):
        return any(each.is_at(position) for each in self.allowed_by_closures())

    def starts_at_its_stop(self):
        return [self.stop] == self.positions

    def is_just_past_its_start(self, places):
        """Whether a car that drives on from the start is soon at one of the places, over one junction at most."""
        segment, share = self.positions[0].get("segment", 0), self.positions[0].get("offset", 0) / LAST_OFFSET
        for own in places:
            driven_m = [(own.share - share) * own.length_m] if own.segment == segment else []
            driven_m += [(1 - share) * m + own.share * own.length_m for way, m in own.ways_behind if way == segment]
            if any(0 <= m <= JUST_PAST_M + own.doubt_along_m for m in driven_m):
                return True
        return False

    def is_met_at_mouth(self):
        """Whether this pickup, just inside a one-way street, was moved no further than to the junction behind."""
        return self.positions[0].get("offset", 0) in (0, LAST_OFFSET) and any(
            not own.joined
            and own.share * own.length_m <= MOUTH_M + ALONG_M
            and self.moved_m <= own.distance_m + MOUTH_M
            for own in self.winners
        )

    def has_all_its_positions(self):
        for winner in self.winners:
            # At a junction, only the road that wins the tie gives a source any outcome.
            ties = [winner] if not self.is_target and self.is_at_a_junction() else self.ties_with(winner)
            if {each.road for each in ties} == {each.road for each in ties if self.has_all_of(each)}:
                return True
        return not self.winners or len(self.positions) >= MOST_POSITIONS

    def faults(self, shut_in=frozenset(), cut_off=frozenset()):
        """What is wrong with the placement, if closures have shut in and cut off these segments."""
        allowed, barred, stated_m = self.allowed(), shut_in | cut_off, self.placement.get("distanceM", 0)
        is_clear = barred.isdisjoint(each.segment for each in allowed)
        if self.is_at_the_edge_of_its_radius() or self.island == "maybe_on_island":
            holds = {}
        elif self.starts_at_its_stop() and self.is_just_past_its_start(
            allowed if is_clear else self.allowed_by_closures()
        ):
            holds = {}
        elif is_clear:
            holds = {"wrong road": all(any(each.is_at(at) for each in allowed) for at in self.positions)}
            if self.whole:
                holds["missing position"] = self.has_all_its_positions()
                holds["wrongly listed"] = self.is_unplaced == (not self.positions) == (not self.winners)
                holds["wrong distance"] = not self.positions or any(
                    abs(each.distance_m - stated_m) <= DOUBT_M for each in allowed
                )
        elif self.moved_m is None:
            holds = {"off its closed road": all(map(self.is_on_its_road, self.positions))}
        else:
            passed = [segment for segment, m in self.nearer if m < self.moved_m - JUNCTION_M - 2 * DOUBT_M]
            holds = {"moved past an open road": barred.issuperset(passed) or self.is_met_at_mouth()}
            first, *later = self.positions
            new = [at.get("segment", 0) for at in (first, *(at for at in later if not self.is_on_its_road(at)))]
            holds["moved to a closed road"] = cut_off.isdisjoint(new)
            # The search decides who can get to the point itself, so a closure takes no position from it.
            holds["lost its own position"] = not self.whole or self.has_all_its_positions()
        return [fault for fault, held in holds.items() if not held]


def points_of(request, reply):
    """The points of a matrix, or the two ends of a route."""
    moved = {(x["side"], x.get("index", 0)): x.get("distanceM", 0) for x in reply.get("moved", [])}
    if points := request.get("points"):
        start, end = ({"positions": [at]} for at in (reply["legs"][0]["start"], reply["legs"][-1]["end"]))
        driver = Snap(points[0], False, start, False)
        if len(points) > 2:
            driver.stop = reply["legs"][0]["end"]
        return [
            driver,
            Snap(points[-1], True, end, False, moved_m=moved.get(("point", len(points) - 1))),
        ]
    unplaced = {(x["side"], x.get("index", 0)) for x in reply.get("unplaced", [])}
    return [
        Snap(
            point,
            side == "target",
            placement,
            True,
            (side, i) in unplaced,
            moved.get((side, i)) if side == "target" else None,
        )
        for side in ("source", "target")
        for i, (point, placement) in enumerate(zip(request[f"{side}s"], reply[f"{side}Positions"]))
    ]


def snaps_of(request, reply, segments):
    """A target that closures leave only a way by a private road may be on a copy, numbered after the map's segments."""
    for snap in points_of(request, reply):
        if snap.is_target and snap.moved_m is None:
            snap.positions = [at | {"segment": at.get("segment", 0) % segments} for at in snap.positions]
        yield snap


def score(map_file, snaps, car_segments=None):
    """Has the roads round each point scored anew, from the map file."""
    text = "".join(snap.questions() for snap in snaps)
    command = [BUILD / "promises_snap", map_file] + [str(car_segments)] * bool(car_segments)
    lines = map(json.loads, subprocess.check_output(command, input=text, text=True).splitlines())
    return [snap.take_scores(next(lines), next(lines)) for snap in snaps]
