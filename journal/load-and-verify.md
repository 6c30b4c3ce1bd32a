# The load tool and the checker

## The problem

A latency figure is only worth having if the tool did not hide or cause it, and "exact" only if something independent
says so.

## The load tool

- Calls are made on the client's own event loops, so there is no hand-off between threads. A thread sleeps for at least
  100 µs, and that wait counts in the latency: the median of the tool's own lateness is 0.06 to 0.11 ms.
- Every call is drawn afresh. A pool of prepared calls would be cheaper, but a server's caches could learn it. Drawing
  takes about 55 µs for a matching call and 4 µs for a trip on the 20 M map. Finding a road near a place is 26% of the
  tool's time, and the first thing to tune.
- A call that is a second overdue is counted as failed and not sent, so a starved tool neither queues without bound nor
  flatters the result. With four threads on a machine with a load average of 60, the full mission rate did starve it, and
  the report said so. The default is now a thread for every 30,000 calls a second, where it was 40,000.
- Kestrel's own connections carry many calls at once. A foreign server need not allow that, so `--osrm` keeps one call on
  each connection. It passed against a stand-in that announced when it closed a connection, and then lost one call in
  513 against OSRM 26.4.1, which closes after 512 calls without a word. Such a call is now sent again.

## The checker

- Its Dijkstra is not bounded by the answer under test. It stops when every far end is settled, which costs the same for
  a right answer and trusts nothing about a wrong one.
- A matching call takes one backward search, not 50 forward ones. That needs only the segments that end at each junction,
  4 bytes a segment, and no reversed copy of the turns.
- Equally fast paths may differ in length, so a route's distance is checked against its own segments and not against
  Dijkstra's path.
- It does share snapping and polyline drawing with the product. It catches a node that places a point differently from
  the map library, but not a fault in that library.
- On the 20 M map, 9,952 calls took 586 core-seconds. 83 of them crossed regions, as a region there is a whole metro; the
  end-to-end test uses small regions to get many more.
