"""Random calls, and their true answers by plain Dijkstra over `kestrel snapshot export`."""

import hashlib
import random
import subprocess
from pathlib import Path

from programs import DIJKSTRA
from world import NORTH, read_osm


def words_for(positions):
    return [len(positions), *(at.get(field, 0) for at in positions for field in ("segment", "offset"))]


class Truth:
    """The times under one exported snapshot. A place is a list of positions, and no way is -1."""

    def __init__(self, folder):
        self.hash = hashlib.md5(
            b"".join(Path(folder, f).read_bytes() for f in ("segments.csv", "turns.csv"))
        ).hexdigest()
        self.search = subprocess.Popen([DIJKSTRA, folder], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        self.search.stdout.readline()

    def _ask(self, *words):
        print(*words, file=self.search.stdin, flush=True)
        return [int(ms) for ms in self.search.stdout.readline().split()]

    def matrix(self, sources, targets):
        starts = [word for source in sources for word in words_for(source)]
        columns = [self._ask("times", *words_for(target), len(sources), *starts) for target in targets]
        return [ms for row in zip(*columns) for ms in row]

    def path(self, start, end, segments):
        return self._ask("path", *words_for([start]), *words_for([end]), len(segments), *segments)[0]

    def close(self):
        self.search.communicate()


class RandomCalls:
    def __init__(self, osm):
        nodes, ways = read_osm(osm)
        self.places = [nodes[node] for _, path in ways for node in path]

    def point(self, near=None, within_m=1500):
        lon, lat = (near["lon"], near["lat"]) if near else random.choice(self.places)
        is_on_node = not near and random.random() < 0.1
        spread = 0 if is_on_node else NORTH * (within_m if near else 15)
        point = {"lon": lon + random.uniform(-spread, spread), "lat": lat + random.uniform(-spread, spread)}
        if random.random() < 0.4:
            point["heading"] = random.uniform(0, 360)
        if random.random() < 0.1:
            point["curb"] = True
        return point

    def call(self):
        """A method and its request."""
        draw, first = random.random(), self.point()
        if draw < 0.3:
            drivers = [self.point(first) for _ in range(50)]
            return "Matrix", {"sources": drivers, "targets": [first], "withPositions": True}
        if draw < 0.5:
            sources, targets = ([self.point() for _ in range(random.randint(1, most))] for most in (3, 30))
            return "Matrix", {
                "sources": sources,
                "targets": targets,
                "withPositions": True,
                "withDistances": draw < 0.4,
            }
        later = [
            self.point(first, 4000) if random.random() < 0.8 else self.point() for _ in range(random.randint(1, 5))
        ]
        return "Route", {"points": [first, *later], "withSegmentTimes": True}
