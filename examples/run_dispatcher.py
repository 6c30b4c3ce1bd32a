"""Runs dispatcher.py against a cluster, with made-up riders and drivers. It pushes no probes, so it changes nothing."""

import argparse
import logging
import math
import os
import random
import time
from dataclasses import dataclass

import numpy as np
from dispatcher import BOARDING_MS, Dispatcher, Order, Trip
from kestrel_client import Client, Point

ROUND_S = 2
GPS_ERROR_DEGREES = 3 / 111_200


@dataclass
class Car:
    """It drives its trip's route at that route's mean speed, and otherwise stands still."""

    name: str
    lon: float
    lat: float
    heading: float | None = None
    polyline: str = ""
    driven_m: float = 0
    boarded_s: float = 0

    def drive(self, trip: Trip, dispatcher: Dispatcher, driven: dict[int, float]) -> None:
        """`driven` counts the metres with each order's rider, to hold the fares against."""
        route = trip.route
        if route.polyline != self.polyline:
            self.polyline, self.driven_m = route.polyline, 0
        goal_m = route.distance if trip.has_rider else route.legs[0].distance
        step_m = min(ROUND_S * route.distance / max(route.duration, 1), goal_m - self.driven_m)
        if step_m > 0.01:
            self.driven_m += step_m
            driven[trip.order.id] = driven.get(trip.order.id, 0) + (step_m if trip.has_rider else 0)
            line = route.coordinates
            steps = np.diff(line, axis=0) * (math.cos(math.radians(self.lat)), 1)
            along = np.append(0, np.hypot(*steps.T).cumsum())
            here = along[-1] * self.driven_m / route.distance
            self.lon, self.lat = (float(np.interp(here, along, axis)) for axis in line.T)
            east, north = steps[min(int(np.searchsorted(along, here)), len(steps)) - 1]
            self.heading = math.degrees(math.atan2(east, north)) % 360
        elif trip.has_rider:
            dispatcher.rider_got_out(self.name)
        elif self.boarded_s < BOARDING_MS / 1000:
            self.boarded_s += ROUND_S
        else:
            self.boarded_s = 0
            dispatcher.rider_got_in(self.name)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--url", required=True, help="one or more nodes, with commas between")
    parser.add_argument("--around", nargs=2, type=float, default=(-41.996, 22.004), metavar=("LON", "LAT"))
    parser.add_argument("--drivers", type=int, default=6)
    parser.add_argument("--orders", type=int, default=12)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--timeout", type=float, default=1, help="of a small call, in seconds")
    parser.add_argument("--fast", action="store_true", help="do not wait between rounds")
    options = parser.parse_args()
    logging.basicConfig(level=logging.INFO, format="%(message)s")
    chance = random.Random(options.seed)

    with Client(options.url.split(","), token=os.environ.get("KESTREL_TOKEN"), timeout=options.timeout) as client:

        def on_a_road() -> tuple[float, float]:
            lon, lat = client.place([at + chance.uniform(-0.006, 0.006) for at in options.around]).coordinates[0]
            if math.isnan(lon):
                parser.error("--around must be in a town of the cluster's map")
            return float(lon), float(lat)

        cars = [Car(f"driver-{number}", *on_a_road()) for number in range(options.drivers)]
        orders = [Order(number, Point(*on_a_road()), Point(*on_a_road())) for number in range(options.orders)]
        dispatcher, now, driven = Dispatcher(client), time.time(), dict[int, float]()
        while len(dispatcher.fares) + len(dispatcher.refused) < options.orders:
            if orders and chance.random() < options.drivers / 50:
                dispatcher.waiting.append(orders.pop(0))
            fixes = {}
            for car in cars:
                if (driver := dispatcher.drivers.get(car.name)) and driver.trip:
                    car.drive(driver.trip, dispatcher, driven)
                lon, lat = (at + chance.gauss(0, GPS_ERROR_DEGREES) for at in (car.lon, car.lat))
                fixes[car.name] = Point(lon, lat, car.heading, unix_ms=now * 1000)
            dispatcher.run_round(fixes)
            now += ROUND_S
            time.sleep(0 if options.fast else max(0, now - time.time()))

    for fare in dispatcher.fares:
        print(f"order {fare.order.id}: {fare.metres:.0f} m charged, {driven.get(fare.order.id, 0):.0f} m driven")


if __name__ == "__main__":
    main()
