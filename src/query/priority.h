#pragma once

namespace kestrel::query {

// Makes the calling thread give way to calls. On a busy core it still gets about a quarter of the time, so that calls
// cannot starve the staging of snapshots.
void yield_to_calls();

}  // namespace kestrel::query
