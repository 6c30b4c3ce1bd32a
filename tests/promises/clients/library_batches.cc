// Sends each line of its input as a Batch by one C++ client, and prints the reply or the error as a line of JSON.
// usage: promises_batches URL, with the token as the first line
#include <iostream>

#include "client/client.h"
#include "net/json.h"

int main(int /*count*/, char** words) {  // NOLINT(bugprone-exception-escape): that fails the run.
  namespace net = kestrel::net;
  std::string line;
  std::getline(std::cin, line);
  kestrel::client::Client client{{.urls = {words[1]}, .token = line}};
  while (std::getline(std::cin, line)) {
    kestrel::v1::BatchRequest request;
    kestrel::value_or_fail(net::from_json(line, request));
    if (const auto reply = client.batch(request)) {
      line = net::to_json(*reply);
    } else {
      line = fmt::format(R"({{"code":"{}","retryAfterMs":{},"message":)", kestrel::code_name(reply.error().code),
                         reply.error().retry_after.count());
      net::append_json_string(line, reply.error().message);
      line += '}';
    }
    std::cout << line << '\n' << std::flush;
  }
}
