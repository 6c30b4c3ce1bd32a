// The calls and the results in a Batch.
#pragma once

#include "base/error.h"
#include "kestrel/v1/kestrel.pb.h"

namespace kestrel::client {

// This header marks a part of a large Batch. However small, it waits with the large calls, so that a burst holds up no
// single call.
constexpr std::string_view kPartHeader = "Kestrel-Part";

// Calls `use` with the call's request. One that has none counts as an empty matrix.
decltype(auto) with_request(const v1::BatchCall& call, auto&& use) {
  return call.has_navigate() ? use(call.navigate()) : call.has_route() ? use(call.route()) : use(call.matrix());
}

void set_result(const Error& failure, v1::BatchResult& result);
void set_result(Result<v1::MatrixResponse>&& answer, v1::BatchResult& result);
void set_result(Result<v1::RouteResponse>&& answer, v1::BatchResult& result);
void set_result(Result<v1::NavigateResponse>&& answer, v1::BatchResult& result);
Error error_in(const v1::CallError& wire);

}  // namespace kestrel::client
