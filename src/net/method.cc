#include "net/method.h"

namespace kestrel::net {

Request encode_request(std::string_view path, const google::protobuf::Message& message) {
  Request request{.target = std::string{path}, .body = message.SerializeAsString()};
  request.headers.add("Content-Type", kProtoType);
  return request;
}

Result<> decode_response(const Result<Response>& response, google::protobuf::Message& message) {
  if (!response) return error_of(response);
  if (response->status != 200) return tl::unexpected{error_in(*response)};
  if (response->headers.find("Content-Type") != kProtoType || !message.ParseFromString(response->body)) {
    return error(Code::kInternal, "the response is not a {}; is that a Kestrel node?", message.GetTypeName());
  }
  return {};
}

}  // namespace kestrel::net
