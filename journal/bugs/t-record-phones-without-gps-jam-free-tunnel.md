# Phones with no GPS jammed a free tunnel

Status: fixed in 0.11.1. Found by a tester (a model) on 0.11.0.

**Seen.** Phones that gave a cell's place underground, good to 900 m, gave a free tunnel 67 to 107 s of delay. Those that gave their last place with no speed gave it about 190 s.

**Cause.** Both kinds of fix went into the track. The car seemed to stand, and as it was never silent, its crossing made no gap.

**Fix.** Neither enters a track, so the car counts as silent. One kind claims an error of over 100 m. The other repeats a place with no speed, while the car was driving and in a mapped tunnel or within 20 s of one.
All such tunnels now have 6 or 7 s, as with silent phones, and a blockage still shows.

**Cost.** Fixes with an `accuracy` of over 150 m now count as unmatched.

**Not covered.** A last place that comes again with a speed of 0, and a tunnel whose mouth is two junctions beyond the last true fix.

**Test.** `Tunnels.PhonesThatGoOnWithoutGpsJamNoFreeOneAndHideNoBlockage`.

## The fix hid some standstills

Status: partly fixed. Found by reading.

**Seen.** Six cars stood in a tunnel in which their phones had GPS. The phones gave no speed and repeated their places, and the road had no delay.

**Cause.** The last new place came while the car was still braking, so every repeat after it was left out.

**Fix.** Repeats count once a phone has followed its car for 100 m along a segment of the tunnel, and down to under 60% of free flow. Each condition alone would believe a phone that loses its GPS in slow traffic, or only some way in.
The tests are `Tunnels.AStandstillShowsWherePhonesHaveGpsAndRepeatTheirPlace` and `ButNotWhereTheyKeepTheirGpsOnlyForPartOfTheWay`.

**Left.** Cars that stand in a segment's first 100 m, and phones with an `accuracy` of over 150 m, still count as silent. They show only as [a blocked tunnel](traffic-jam-between-sparse-fixes-unseen.md#in-two-minutes) does, which needs earlier passers and further probes that drive up.
`Tunnels.AndWhereTheyGiveOnlyAVaguePlace` is expected to fail. No fix was tried for those.
