#pragma once

#include "store/store_client.h"

namespace kestrel::ingest {

// Returns when the item was received, in milliseconds of the cluster's time.
int64_t received_ms(const store::RegionRead::Item& item);

// A driver's batches are spread over all logs, and the matcher drops a fix that a later one has overtaken. A read that
// stops at its size limit gets further in time in a quiet log than in a busy one, so this hands back whatever runs
// ahead, to be read again. `from` is the cursor that the read began at.
void keep_logs_in_step(store::RegionRead& read, const store::Coverage& from);

}  // namespace kestrel::ingest
