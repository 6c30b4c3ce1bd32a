# Two lying devices make or clear a jam

Status: open. It follows from [the rule](../../docs/traffic.md#from-roads-to-speeds) that guards against one device only.

**Seen.** Two devices that crawl along an empty road jam it. In a jam with one honest car a minute, two that race through again and again raise its speed to 93 km/h. With one it stays at 5.5. With three honest cars a minute, two raise it to 15.

**Tests.** `Jams.TwoDevicesCannotMakeOneOnAQuietRoad` and `TwoDevicesCannotClearOne` are expected failures.
