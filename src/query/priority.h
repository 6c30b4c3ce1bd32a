// How the threads of a query node share its cores.
#pragma once

namespace kestrel::query {

// Makes the calling thread give way to calls. On a busy core it still gets about a quarter of the time, so that calls
// cannot starve the staging of snapshots.
void yield_to_calls();

// Lets the calling thread, when a call wakes it, take its core at once from a thread that gives way. Without this,
// Linux since 6.12 first lets that one finish its slice of a few milliseconds. It gains no more time in all.
void wake_promptly();

}  // namespace kestrel::query
