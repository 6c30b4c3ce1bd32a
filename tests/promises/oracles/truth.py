"""The true answers, by plain Dijkstra over what `kestrel snapshot export` wrote."""

import hashlib
import subprocess
from pathlib import Path

from programs import BUILD


def words_for(positions):
    return [len(positions), *(at.get(field, 0) for at in positions for field in ("segment", "offset"))]


class Truth:
    """The times under one exported snapshot. A place is a list of positions, and no way is -1."""

    def __init__(self, folder, car_segments=None):
        self.hash = ""
        for file in sorted(Path(folder).glob("*.csv")):
            with file.open("rb") as rows:
                self.hash += hashlib.file_digest(rows, "md5").hexdigest()
        command = [BUILD / "promises_dijkstra", folder] + [str(car_segments)] * bool(car_segments)
        self.search = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        self.segments("ways", [])  # Once it answers, it has read the files.

    def _ask(self, *words):
        print(*words, file=self.search.stdin, flush=True)
        return [int(ms) for ms in self.search.stdout.readline().split()]

    def matrix(self, sources, targets):
        starts = [word for source in sources for word in words_for(source)]
        columns = [self._ask("times", *words_for(target), len(sources), *starts) for target in targets]
        return [ms for row in zip(*columns) for ms in row]

    def path(self, start, end, segments):
        return self._ask("path", *words_for([start]), *words_for([end]), len(segments), *segments)[0]

    def segments(self, question, numbers):
        """For the questions that dijkstra.cc answers with segments."""
        return set(self._ask(question, len(numbers), *numbers))

    def close(self):
        self.search.communicate()
