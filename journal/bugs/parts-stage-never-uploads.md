# A repeated `map stage` never uploaded a map in parts

Status: fixed, probably by 242f974e. Found by a tester (a model) while testing 0.9.0. The tester's case passes now.

**Seen.** The only ingest node with the map died while the others copied it. The repeated command printed "no node has map" until its timeout.

**Cause.** A query node that had only parts of the map counted as a whole copy.

**Fix.** `may_need_upload` asks whether a live ingest node has the map or can get it.

**Test.** `test_5_staging_again_brings_back_a_map_of_which_only_parts_are_left` in `map_parts_test.py`.
