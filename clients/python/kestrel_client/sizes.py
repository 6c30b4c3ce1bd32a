"""What the nodes make of a request's size. It is the rule of src/client/methods.cc, and a test holds it to a node's."""

from collections.abc import Iterable

from .messages import Message

# A node takes a batch of more work for a large call.
MAX_WORK = 64
# Placing more points is a large call.
MAX_QUICK_PLACINGS = 256
_WORK_OF_TRAIL = 3


def _trails_in(*sides: Iterable[Message]) -> int:
    return sum(1 for side in sides for point in side if point.trail)


def _via_in(matrix: Message) -> int:
    return sum(len(source.via) for source in matrix.sources)


def is_large(method: str, request: Message) -> bool:
    if method == "Matrix":
        rows, columns = len(request.sources), len(request.targets)
        return (
            rows * columns > (10 if request.with_distances and columns > 1 else 100)
            or _via_in(request) > 100
            or (columns > 1 and _WORK_OF_TRAIL * _trails_in(request.sources, request.targets) > MAX_WORK)
        )
    if method == "Place":
        return len(request.points) > MAX_QUICK_PLACINGS or _trails_in(request.points) > 100
    if method == "Route":
        most_points = 3 if request.continue_straight else 8
        return bool(len(request.points) > most_points or request.alternatives or request.with_steps)
    if method == "Navigate":
        return bool(len(request.segments) > 10_000 or len(request.stops) > 6 or request.with_steps)
    return True


def work_of(method: str, request: Message) -> int:
    """The cost of a call in a batch, counted in single trips. It is 0 for a call that no batch may hold."""
    if method == "Matrix":
        searches = 1 + len(request.sources) * len(request.targets) // 7 + _via_in(request)
        trails = _trails_in(request.sources, request.targets)
        return searches * (2 if request.with_distances else 1) + _WORK_OF_TRAIL * trails
    if method == "Route":
        legs = max(len(request.points) - 1, 1)
        return legs * (6 if request.continue_straight else 3) + _WORK_OF_TRAIL * _trails_in(request.points)
    return 12 * (1 + len(request.stops)) if method == "Navigate" else 0
