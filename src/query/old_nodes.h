// What callers may not ask below feature level 1, as a node of 0.8.0 would ignore it and do something else.
#pragma once

#include "base/error.h"
#include "base/metric.h"
#include "client/methods.h"

namespace kestrel::query {

// Empty if there is none.
std::string_view new_field_in(const auto& request) {
  if constexpr (requires { request.with_range(); }) {
    if (request.with_range()) return "withRange";
  }
  if constexpr (requires { request.with_steps(); }) {
    if (request.with_steps()) return "withSteps";
  }
  if constexpr (requires { request.stops(); }) {
    if (!request.stops().empty()) return "stops";
  }
  if (profile_in(request) != Profile::kCar || client::is_mixed(request)) return "profile";
  return asks_for_live_costs(request) ? "" : "avoid or a trip's time";
}
inline std::string_view new_field_in(const v1::SetOverrideRequest& request) {
  if (request.start_unix_ms() != 0) return "startUnixMs";
  if (request.has_vendor()) return "vendor";
  return request.profiles().empty() ? "" : "profiles";
}
// Each of its calls is judged alone.
inline std::string_view new_field_in(const v1::BatchRequest& /*request*/) { return ""; }

Result<> check_suits_old_nodes(const auto& request) {
  const std::string_view field = new_field_in(request);
  if (field.empty()) return {};
  return error(Code::kFailedPrecondition, "{}: needs 0.9.0 on every node; finish the upgrade", field);
}

}  // namespace kestrel::query
