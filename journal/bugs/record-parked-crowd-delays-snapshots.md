# A silent crowd cost each seal the square of its size

Status: fixed. Found by a tester (a model) while testing 0.9.0.

**Seen.** After 100,000 phones halted near a stadium, each seal took 7 s, and batches waited up to 29 s.

**Cause.** `SilentLines::review` compared each silent car with every other within 300 m.

**Fix.** Of the cars on 10 m of one road, at most eight are compared, spread evenly by how long they have been silent. Each counts for its
share of the rest. So the pairs are bounded by the length of road, and a queue that fits on six lanes is judged as before.

**Test.** `tests/traffic/silent_lines_test.cc`.

**Cost.** In a denser crowd, only the sampled cars' standing is reported.
