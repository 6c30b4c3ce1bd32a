# A power cut emptied the file `initialized`

Status: fixed. Found by a tester (a model) while testing 0.5.0.

`up` wrote it unsynced, and an empty file turned its check of the flags off for good. It is now synced. An empty one is
written again once the cluster is up, if the store's members are the ones that the flags give.

Test: `test_a_record_of_the_init_that_a_power_cut_has_emptied_is_written_again` in `up_test.py`. The sync itself was checked
once by cutting the power of a loop device, which needs root.
