// Express calls get past a loop that is busy with others, even on a new connection.
#include <latch>

#include "net/echo_server.h"
#include "support/certificate.h"
#include "support/temp_dir.h"

namespace kestrel::net {
namespace {

Request express_echo() {
  Request request = encode_request(kEcho.path, text("first"));
  request.express = true;
  return request;
}

void expect_an_answer_while_the_other_loop_is_stuck(const Security& security) {
  EchoServer echo{{.threads = 1, .express_threads = 1, .security = security}};
  const std::string url = echo.start();
  const LoopThread client{"client", {.ca_file = security.certificate_file}};
  ASSERT_TRUE(client.call(url, kEcho, text("ordinary"), kPatience));

  const auto released = std::make_shared<std::latch>(1);
  echo.server.loop(0).post([released] { released->wait(); });
  const Result<Text> answer = decode_response<Text>(client.send(url, express_echo(), kPatience));
  const Result<Text> ordinary = client.call(url, kEcho, text("ordinary"), 20ms);
  released->count_down();
  EXPECT_EQ(answer.value().receipt(), "first");
  EXPECT_THAT(ordinary, FailsWith(Code::kDeadlineExceeded, "did not answer"));
}

TEST(Express, PassesABusyLoop) { expect_an_answer_while_the_other_loop_is_stuck({}); }

TEST(Express, PassesABusyLoopUnderTls) {
  const test::TempDir folder;
  const auto own = test::write_certificate(folder / "own");
  expect_an_answer_while_the_other_loop_is_stuck({.certificate_file = own.certificate, .key_file = own.key});
}

TEST(Express, IsAnsweredByAServerWithNoLoopForIt) {
  EchoServer echo;
  EXPECT_EQ(decode_response<Text>(LoopThread{"client"}.send(echo.start(), express_echo(), kPatience))->receipt(),
            "first");
}

}  // namespace
}  // namespace kestrel::net
