#include "client/batches.h"

namespace kestrel::client {

void set_result(const Error& failure, v1::BatchResult& result) {
  v1::CallError& wire = *result.mutable_error();
  wire.set_code(std::string{code_name(failure.code)});
  wire.set_message(failure.message);
  wire.clear_details();
  for (const Error::Detail& detail : failure.details) {
    v1::CallError::Detail& added = *wire.add_details();
    added.set_type(detail.type);
    added.set_value(detail.value);
  }
}

void set_result(Result<v1::MatrixResponse>&& answer, v1::BatchResult& result) {
  answer ? result.mutable_matrix()->Swap(&*answer) : set_result(answer.error(), result);
}

void set_result(Result<v1::RouteResponse>&& answer, v1::BatchResult& result) {
  answer ? result.mutable_route()->Swap(&*answer) : set_result(answer.error(), result);
}

void set_result(Result<v1::NavigateResponse>&& answer, v1::BatchResult& result) {
  answer ? result.mutable_navigate()->Swap(&*answer) : set_result(answer.error(), result);
}

Error error_in(const v1::CallError& wire) {
  Error failure{code_named(wire.code()), wire.message()};
  for (const v1::CallError::Detail& detail : wire.details()) failure.details.push_back({detail.type(), detail.value()});
  return failure;
}

}  // namespace kestrel::client
