# The Python client refused a point made of arrays with no dimension

Status: fixed.

Found by a tester (a model) while trying to break the fix that lets points with and without a heading be mixed, which caused it.

**Seen.** `(np.array(-41.992), np.array(22.007))` raised `TypeError: len() of unsized object`. 0.5.0 took it.

**Cause.** Such an array counts as `Sized`, but has no length.

**Fix.** Rows are measured with `operator.length_hint`, which gives 0 for it.

**Test.** `test_python_points_may_be_made_of_arrays_of_no_dimension` in `clients_test.py`.

**Cost.** None.
