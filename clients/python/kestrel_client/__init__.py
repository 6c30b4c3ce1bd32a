"""Exact travel times under live traffic from a Kestrel cluster."""

from .answers import Matrix, Navigation, Probe, Receipt, Route, Snapshot
from .client import Client
from .transport import KestrelError

__all__ = ["Client", "KestrelError", "Matrix", "Navigation", "Probe", "Receipt", "Route", "Snapshot"]
