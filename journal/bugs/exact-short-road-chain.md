# A road in pieces under 6 m became one junction

Status: fixed. Found by a tester (a model) while testing 0.5.0.

A trip of 400 m along a road of 5 m pieces took 0 ms. Junctions joined by short roads counted as one, without a bound.

They now count as one only within 12 m along those roads, and within the point's radius. Where there are more than 16
positions, the point keeps its own road and the nearest ways in and out, not the lowest ids. The trip is now 380 m: each
end may still gain up to 12 m, as at any real cluster of junctions.

Test: `Placing.ARoadInShortPiecesIsNotOneJunction`.
