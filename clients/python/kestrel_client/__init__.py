"""Exact travel times under live traffic from a Kestrel cluster."""

from .answers import (
    Isochrone,
    Leg,
    MatchedFix,
    Matrix,
    Navigation,
    Placement,
    Placements,
    Position,
    Receipt,
    Route,
    Snapshot,
    Step,
    Toll,
    Trace,
)
from .calls import Fix, MatrixCall, NavigateCall, Point, Probe, RouteCall
from .client import Client
from .fleet import Fleet
from .overrides import MissingRoads, Override, OverrideList, OverrideSet, Roads, SkippedRows, VendorSpeeds
from .transport import KestrelError

__all__ = [
    "Client",
    "Fix",
    "Fleet",
    "Isochrone",
    "KestrelError",
    "Leg",
    "MatchedFix",
    "Matrix",
    "MatrixCall",
    "MissingRoads",
    "NavigateCall",
    "Navigation",
    "Override",
    "OverrideList",
    "OverrideSet",
    "Placement",
    "Placements",
    "Point",
    "Position",
    "Probe",
    "Receipt",
    "Roads",
    "Route",
    "RouteCall",
    "SkippedRows",
    "Snapshot",
    "Step",
    "Toll",
    "Trace",
    "VendorSpeeds",
]
