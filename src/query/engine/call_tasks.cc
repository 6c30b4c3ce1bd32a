#include "query/engine/call_tasks.h"

#include <spdlog/spdlog.h>

namespace kestrel::query {
namespace {

net::Task<> contained(net::Task<> task, overlay::Search& search) {
  try {
    co_await task;
  } catch (const std::exception& problem) {
    recover_from(problem, search);
  }
}

}  // namespace

void recover_from(const std::exception& problem, overlay::Search& search) {
  spdlog::error("a call failed: {}", problem.what());
  std::destroy_at(&search);
  std::construct_at(&search);
}

void spawn_for_call(const JobTools& tools, net::Task<> task) {
  tools.scope.spawn(contained(std::move(task), tools.search));
}

}  // namespace kestrel::query
