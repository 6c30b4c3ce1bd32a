# A driver deep in a long closure was sent out by the far end

Status: fixed. Found by a tester (a model) while testing 0.5.0.

**How it showed.** A driver 3.4 km from one end of 20 km of closed road drove 16.6 km to the other.

**Cause.** The length of a way out was stored in one byte, in units of 10 m, so both directions were 2,550 m long.

**Fix.** A new field of the stored barriers holds what is beyond the byte, and no way out is longer than any. A blob without the
field decodes as before, so old snapshots and archives give the answers that they gave.

**Tests.** `LongClosures.*`.

**Cost.** 0.5.0 would misread the new blobs.
