def covers(feature, place):
    x, y = place
    sides = (side for polygon in feature["geometry"]["coordinates"] for ring in polygon for side in zip(ring, ring[1:]))
    return sum((b > y) != (d > y) and x < a + (c - a) * (y - b) / (d - b) for (a, b), (c, d) in sides) % 2 == 1
