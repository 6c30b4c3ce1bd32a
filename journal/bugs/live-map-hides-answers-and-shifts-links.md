# The live map hid answers, and its links changed with the time zone

Status: fixed. Found by testers (models) on 0.11.0, by hand in a browser.

| Seen | Cause | Fix |
|---|---|---|
| A link with a departure gave another instant in another time zone | The address held the clock's reading | It holds the instant. Earlier links are read as before |
| A changed path, a turned phone or a desktop's link on a phone left the route hidden | The map moved only for a first answer, and never for a link | One rule: the answer and its alternatives stay in view unless the user has moved them out, which the address notes. The map does not move under a pointer |
| The Cluster panel covered a route on a desktop | Only phones allowed for that panel | The route goes into the larger free space, on every screen |
| A road's tip covered the time | It lay above the panels | It lies beneath them |
| Offline, the node was called lost. A stopped simulator gave "Connection refused". A reload forgot the tool | Nothing told those cases apart, and the address had only the question's tool | Each has its own words, and the address has the chosen tool |

**Wrong guesses.** Moving the map once the pointer had rested for 3 s took a road away from under its tip. A first fix blamed the browser whenever it was offline, which is false for a node on the same machine. The first test of the fix failed as if there were none, and there was none in the program. The page's files are embedded by the assembler, which ccache cannot see into, and the comment that was meant to turn it off needs ccache 4.8. So an edit of the page reached no build with a warm cache. The generated source now has each file's digest.

**Tests.** `live_map_screens.js` has six steps in a real browser, and each failed on the page of 0.11.0. The detour and the stopped simulator are made up by changing a request and a reply. The helper that clicks in `live_map_browser.js` now pans to a place that is hidden and moves the pointer first, as a person would.
