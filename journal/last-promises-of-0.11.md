# The last check of the promises of 0.11.0

## Overrides under wrong clocks

The rule allows a lapse only while the median of the members' recorded clocks is past the override's end.
