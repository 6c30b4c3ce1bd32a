# A short standstill that a region's border parts is missed

Status: open. Found by a tester (a model) while switching to a map with smaller regions.

**Seen.** Three cars stood 25 m apart on each of 309 streets, in 31 regions. A border ran through the line on two, which had 4 and 53 s of delay. In one region they had 578 and 599 s.

**Cause.** An owner counts only the cars that are held up on its own segments, so neither side has three. In a replay, a line that costs 707 s within a region costs 90 s across a border.
Five cars or more always leave three on one side. A map of up to 6 M segments has no border by default.

**Failed attempt.** An owner also counted cars that stood within 60 m before its own road, as if at that road's start. The parted line then cost 347 to 436 s. But a line that stood wholly
before the border was counted by both owners, and cost up to 1,053 s in place of 707. A sound fix must let each owner follow its neighbours' roads, with their lights and passers, and charge only its own.

**Tests.** `Borders.AndAcrossOne` is expected to fail. `AShortStandstillShowsBeforeOne` is its control.
