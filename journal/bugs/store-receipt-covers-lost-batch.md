# After a fork, a receipt called a batch covered that no snapshot had read

Status: fixed. Found by a model while reading the code, and then shown in the simulation. A tester (a model) found the same
after a salvage, from the sixth restart of the node that had taken the batch.

**Seen.** After [a fork](store-old-disk-loses-override.md), `CheckReceipt` named a snapshot for a batch that only the lost side had read.
It did so at once for a batch of the node that returned, and after six more starts for one of the restored node.

**Cause.** A coverage is one position for each log, so it includes what readers were let past. Only the gaps of each writer's last
six starts were held against it.

**Fix.** Rosters list such stretches as *losses*, the newest 64. A node tells a majority before it lets readers past. The first
start of each writer after a salvage adds one too. A node that is still catching up may lack the list, so it confirms no receipt.

A tester (a model) found three gaps in that. A writer that never started again added no loss, so its receipts said "not yet" for ever. After a salvage,
a batch beyond the end of a non-member's log now counts as lost. A writer that the salvaged disk had never met added none either, and now every new member of
a salvaged store does. And a start from backups of all folders added none: it is now [noted like a salvage](store-restore-turns-ids-back.md).
`DiskStory.ASalvageKnowsWhatItLostOfWritersThatNeverReturnOrThatItNeverMet` and `WhatARestoreOfAllFoldersLostIsRememberedThroughManyStarts` test these.
At first a node that woke from a pause then called a new member's batch lost. It now goes by its list of members only for 0.75 s after a majority has
answered (`AfterARestoreANodeThatSleptTakesNoNewMembersBatchForLost`).

**Tests.** `Forks.NoReceiptCallsABatchCoveredThatOnlyALostSnapshotRead`, `NorOneThatItsWriterForgotManyStartsAgo` and
`DiskStory.WhatASalvageLostIsRememberedThroughManyStarts`.

**Cost.** Rosters have two new fields, `losses` and `salvaged_in`. Each loss adds about 35 bytes to every message between members. A batch
that did reach a snapshot by another way can get `data_loss` too. Readers wait 0.5 s longer after a fork.
