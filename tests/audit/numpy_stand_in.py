"""As much of NumPy as the Python library needs to send a route's points, so that the audit needs no packages."""

import math
import sys

float64 = float


class Rows:
    ndim = 2

    def __init__(self, rows):
        self._rows = [list(row) for row in rows]
        self.shape = len(self._rows), len(self._rows[0])

    def __class_getitem__(cls, _):
        return cls

    def __getitem__(self, slices):
        return Rows(row[slices[1]] for row in self._rows[slices[0]])

    def all(self):
        return all(map(all, self._rows))

    def tolist(self):
        return self._rows


ArrayLike = NDArray = atleast_2d = Rows


def asarray(rows, dtype):
    return [map(dtype, row) for row in rows]


def isfinite(rows):
    return Rows(map(math.isfinite, row) for row in rows.tolist())


typing = sys.modules[__name__]
