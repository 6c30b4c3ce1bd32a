# A long backup started again for ever

Status: fixed. Found by a tester, a model. With 1,000 closures that kept changing, a backup from 70 ms away failed at every try.

- **Cause:** It fetched one blob a call, and threw all away when the store had dropped one.
- **Fix:** It fetches bundles, keeps what it has between tries, and its timeout starts again while it gets further.
- **Test:** `test_a_backup_takes_far_fewer_round_trips_than_it_has_overrides`. Only the shared case shows the tries.
- **Cost:** None.
