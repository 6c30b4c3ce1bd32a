#include "net/asio/parser.h"

#include <gtest/gtest.h>

namespace kestrel::net {
namespace {

// The body, if the pieces make a whole message. Each bit of `cuts` ends a piece after that byte of `rest`.
template <typename Message>
std::optional<std::string> body_of(std::string_view header, std::string_view rest, uint32_t cuts) {
  Parser<Message> parser{1'000};
  std::string unread{header};
  for (size_t i = 0; i < rest.size(); ++i) {
    unread += rest[i];
    if ((cuts >> i & 1) == 0 && i + 1 < rest.size()) continue;
    std::string_view bytes = unread;
    while (!parser.is_done() && parser.feed(bytes).value()) {
    }
    unread.erase(0, unread.size() - bytes.size());
  }
  return parser.is_done() && unread.empty() ? std::optional{parser.message.body} : std::nullopt;
}

TEST(Parser, ReadsAChunkedBodyHoweverItIsCut) {
  const std::vector<std::pair<std::string_view, std::string>> bodies{
      {"0\r\n\r\n", ""}, {"00\r\n\r\n", ""}, {"0;a\r\nb:c\r\n\r\n", ""}, {"1\r\nx\r\n0\r\n\r\n", "x"}};
  for (const auto& [bytes, body] : bodies) {
    for (uint32_t cuts = 0; cuts < 1U << bytes.size(); ++cuts) {
      ASSERT_EQ(body_of<Request>("POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n", bytes, cuts), body);
      ASSERT_EQ(body_of<Response>("HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n", bytes, cuts), body);
    }
  }
}

}  // namespace
}  // namespace kestrel::net
