"""Exact travel times under live traffic from a Kestrel cluster."""

from .answers import Isochrone, Matrix, Navigation, Placements, Receipt, Route, Snapshot, Step, Toll, Trace
from .calls import Fix, MatrixCall, Point, Probe, RouteCall
from .client import Client
from .fleet import Fleet
from .transport import KestrelError

__all__ = [
    "Client",
    "Fix",
    "Fleet",
    "Isochrone",
    "KestrelError",
    "Matrix",
    "MatrixCall",
    "Navigation",
    "Placements",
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
