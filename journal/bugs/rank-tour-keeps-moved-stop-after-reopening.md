# Navigate led a tour to a moved place after its road had reopened

Status: fixed. Found by a tester (a model).

**Seen.** A closure had moved a stop or the destination by 1 km when the tour was planned. After it was lifted, `current` had no problem.

**Cause.** The token was believed whenever it had the same coordinates, and nothing held its legs' ends against the points' places.

**Fix.** The token only says which leg belongs to which point. `lies_at` holds the end of each leg against that point under the leg's own metric, and gives `other_destination`. That also holds once the last dwell has been dropped from the call.

**Test.** `Tours.GetTheAdviceOfTheRouteWithNoDwells`, on random towns.

**Cost.** A leg that is not also the best one places its point once more.
