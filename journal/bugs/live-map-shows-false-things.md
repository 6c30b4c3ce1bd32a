# The live map showed things that were not so

Status: fixed. Found by a tester (a model) while testing 0.5.0.

| Seen | Cause | Fix |
|---|---|---|
| A click 3 to 5 px beside a street took the opposite direction | The first feature in a box of 5 px was taken | The box grows until it holds a road |
| The tooltip kept an old speed under a resting pointer | It was drawn only when the pointer moved | It is drawn again with the map |
| Notices and glows outlived their jam or burst | Jams were listed again only when one was due to end | They are listed every 3 s while any runs, and notices are withdrawn |
| A jam on a street with no simulated car changed nothing | That is right, but the page did not say so | The notice does |
| At a roundabout, a jam ran down the cross street | It took the straightest way off | A jam ends at a roundabout |
| The route hid the glow | The order of the layers | The glow lies above the route |
| Route kept a start that it no longer showed | Match had drawn over it | It is forgotten then |

**Tests.** Steps of `live_map_browser.js`, and `Stretch.DoesNotRunThroughARoundaboutIntoAnotherStreet`.

**Cost.** One small call every 3 s from a page that shows a jam.
