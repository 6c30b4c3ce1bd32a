#include "base/error.h"

#include <algorithm>
#include <array>
#include <cstdio>
#include <cstdlib>

namespace kestrel {
namespace {

constexpr std::array<std::string_view, 16> kCodeNames = {
    "canceled",       "unknown",           "invalid_argument",   "deadline_exceeded",   "not_found",
    "already_exists", "permission_denied", "resource_exhausted", "failed_precondition", "aborted",
    "out_of_range",   "unimplemented",     "internal",           "unavailable",         "data_loss",
    "unauthenticated"};

}  // namespace

std::string_view code_name(Code code) { return kCodeNames.at(static_cast<size_t>(code)); }

Code code_named(std::string_view name) {
  const auto* found = std::ranges::find(kCodeNames, name);
  return found == kCodeNames.end() ? Code::kUnknown : static_cast<Code>(found - kCodeNames.begin());
}

void check_failed(const char* condition, const char* file, int line) {
  fmt::print(stderr, "kestrel: bug at {}:{}: {} does not hold\n", file, line, condition);
  std::abort();
}

}  // namespace kestrel
