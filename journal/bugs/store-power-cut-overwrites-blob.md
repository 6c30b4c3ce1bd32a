# After a power cut, a node overwrote its newest blob

Status: fixed. Found by a tester (a model) while testing 0.5.0.

On a file system with no journal, the draft's name could survive as a second name of the last blob, and the next draft was
written through it. The name is now removed before each write.

Test: `RocksDiskTest.WritesNoFileThroughASecondNameOfAnother`. Cost: one `unlink` for each blob.
