# Where the time goes

The load is [a platform's](platform-load.md) at full size: 120 M connected segments, 2 M probes and 52,000 matching calls a second, and the continent's trips, routes and matrices.

## The question

One machine holds a quarter of this load, and there every query node holds the whole map, so no call is passed on and nothing crosses a network. The whole needs about 130 GB and 20 cores of callers.
So only more machines can say: **what share of the load do twelve machines of 8 cores carry, where does the time of a call and of a snapshot go there, and what breaks first under the faults of real platforms?**

The smallest cluster for it has, in each of three zones, three query machines and one for an ingest and a traffic node. Six more make the load, as the tool needs about 20 cores and must be idle half of the time to be punctual.
