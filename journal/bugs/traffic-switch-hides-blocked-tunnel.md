# After a switch of maps, a blocked tunnel was free for as long as it stayed blocked

Status: fixed. Found by a tester (a model) while running an operator's tasks beside planted jams.

**Seen.** Three blocked tunnels had no delay in the eight minutes after a switch to a map with the same roads. Without it they showed over 500 s.

**Cause.** `CarryOver` left behind who had got through each road, and the cars that were overdue in a tunnel. A tunnel counts as blocked only if cars
have been getting through it, and none does afterwards.

**Fix.** Both are carried. A segment that was cut gives its passers to each part. One that was joined to another gives none, since they may have turned
off before a jam, unless it is in a tunnel.

**Tests.** `Tunnels.AndAcrossASwitchOfMaps`, `CarryOver.PassersCountForThePartsOfASegmentButNotForALongerOne` and
`ATunnelThatIsCutOrJoinedKeepsItsPassersAndEachOverdueCarOnce`.

**Cost.** None was measured. No format changed.
