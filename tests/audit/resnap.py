"""Has the roads round each point of some recorded calls scored anew, from the map file."""

import json
import subprocess
from itertools import islice

from override_rules import moves
from record import Scores
from roads import DEFAULT_RADIUS_M, points_of

# No road can win that is further off than the answer's by more than all penalties together.
PENALTIES_M = 100 + 500 + 500


def placements(call):
    """Where the answer put each point. A route tells only the one position that it used."""
    if call.method == "Route":
        return [{"positions": [position]} for position in call.reply["positions"]]
    return call.reply["sourcePositions"] + call.reply["targetPositions"]


def source_count(call):
    return len(call.request.get("sources", [0]))


def moved_target_m(call, index):
    """How far from a target the reply says that it has been moved to, or None."""
    name = ("point", index) if call.method == "Route" else ("target", index - source_count(call))
    return moves(call)[name].get("distanceM", 0) if index >= source_count(call) and name in moves(call) else None


def questions_for(call, index, point, placement):
    """What the point's roads score, and which ones it was moved past."""
    reach_m = point.get("radiusM", DEFAULT_RADIUS_M)
    if call.method == "Matrix" and placement.get("positions"):
        reach_m = min(reach_m, placement.get("distanceM", 0) + PENALTIES_M)
    kind, place = "source" if index < source_count(call) else "target", f"{point['lon']} {point['lat']}"
    return f"{kind} {place} {point.get('heading', -1)} {reach_m}\nmoved {place} -1 {moved_target_m(call, index) or 0}\n"


def score(program, map_file, keeps_left, calls):
    """The Scores of each call, all of which were answered on that map."""
    questions = [
        [questions_for(call, index, *pair) for index, pair in enumerate(zip(points_of(call.request), placements(call)))]
        for call in calls
    ]
    text = "".join(line for lines in questions for line in lines)
    printed = subprocess.run([program, map_file], input=text, stdout=subprocess.PIPE, text=True, check=True).stdout
    lines = map(json.loads, printed.splitlines())
    answers = [list(islice(lines, 2 * len(asked))) for asked in questions]
    return [Scores(call.id, keeps_left, both[::2], both[1::2]) for call, both in zip(calls, answers)]
