// Work on a call changes nothing that outlasts it, so an exception there fails only that call.
#pragma once

#include "query/job_tools.h"

namespace kestrel::query {

// Call it in a handler. A search that was left half way is made anew.
void recover_from(const std::exception& problem, overlay::Search& search);

// If the task throws it is dropped, and dropping a call's `done` answers its caller.
void spawn_for_call(const JobTools& tools, net::Task<> task);

}  // namespace kestrel::query
