# A batch across nodes that outlasts its snapshot never ends

Status: open. Found by a tester (a model) while testing 0.9.0.

**Seen.** Two query nodes shared a map, with no fault. In batches of 500 they answered 27,000 routes in 15 s. As three batches of 9,000, all failed after 27 to 30 s. In 0.10.0, on crowded cores, one batch of 9,500 got `unavailable` after 27 s.

**Cause.** A replica keeps a snapshot for 5 to 10 s (`Stager::stage_wanted`), and then answers pieces with `aborted`. `Engine::finish_batch` throws all results away and starts again, with the same end. By reading, any other long call across nodes does so too.

**Fix.** None was tried. Replicas would have to keep a snapshot for the calls that use it.

**Way round.** Smaller batches, or a longer `--snapshot-period`.

**Test.** It has no test. The tester's case needs a batch that outlasts two snapshots on a real clock.
