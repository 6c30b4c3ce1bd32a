"""Exact travel times under live traffic from a Kestrel cluster."""

from .answers import Isochrone, Matrix, Navigation, Receipt, Route, Snapshot, Step, Toll, Trace
from .calls import Fix, MatrixCall, Point, Probe, RouteCall
from .client import Client
from .transport import KestrelError

__all__ = [
    "Client",
    "Fix",
    "Isochrone",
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
    "Step",
    "Toll",
    "Trace",
]
