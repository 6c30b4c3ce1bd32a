"""Exact travel times under live traffic from a Kestrel cluster."""

from .answers import Matrix, Navigation, Receipt, Route, Snapshot, Trace
from .calls import Fix, MatrixCall, Point, Probe, RouteCall
from .client import Client
from .transport import KestrelError

__all__ = [
    "Client",
    "Fix",
    "KestrelError",
    "Matrix",
    "MatrixCall",
    "Navigation",
    "Point",
    "Probe",
    "Receipt",
    "Route",
    "RouteCall",
    "Snapshot",
    "Trace",
]
