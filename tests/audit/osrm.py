"""Puts a Matrix or Route request as a URL of OSRM's `table` or `route` service."""

from roads import DEFAULT_RADIUS_M, points_of

SERVICES = {"Matrix": "table", "Route": "route"}


def path_for(service, request):
    points = points_of(request)
    options = {
        "bearings": [f"{point['heading']},45" if "heading" in point else "" for point in points],
        "radiuses": [point.get("radiusM", DEFAULT_RADIUS_M) for point in points],
        "approaches": ["curb" if point.get("curb") else "unrestricted" for point in points],
        "refuse_degraded": ["true" if request.get("refuseDegraded") else "false"],
    }
    if service == "table":
        sources = len(request["sources"])
        options |= {"sources": range(sources), "destinations": range(sources, len(points))}
    coordinates = ";".join(f"{point['lon']},{point['lat']}" for point in points)
    query = "&".join(f"{name}={';'.join(map(str, values))}" for name, values in options.items())
    return f"/{service}/v1/driving/{coordinates}?{query}"
