#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <future>

#include "kestrel/v1/kestrel.pb.h"
#include "net/loop_thread.h"
#include "net/server.h"

namespace kestrel::net {

using Text = v1::CheckReceiptRequest;  // Any message with one string will do.
using TextCall = Call<Text, Text>;

constexpr Method<Text, Text> kEcho{"/test/Echo", Access::kQuery};
constexpr Method<Text, Text> kHold{"/test/Hold", Access::kQuery};
constexpr Method<Text, Text> kHoldChange{"/test/HoldChange", Access::kAdmin};
constexpr Duration kPatience = 60s;

inline Text text(const std::string& words) {
  Text message;
  message.set_receipt(words);
  return message;
}

// Answers kEcho at once, and hands the one kHold or kHoldChange call to the test. Add other handlers, and then start().
struct EchoServer {
  explicit EchoServer(ServerOptions options = {}) : server(std::move(options)) {
    router.handle(kEcho, [](const TextCall& call) { call.reply(call.request()); });
    for (const auto& method : {kHold, kHoldChange}) {
      router.handle(method, [this](const TextCall& call) { held.set_value(call); });
    }
  }

  const std::string& start() {
    server.start(router);
    return server.url();
  }

  std::promise<TextCall> held;
  Router router;
  Server server;
};

inline std::future<Result<>> confirm_caller(const TextCall& call) {
  std::promise<Result<>> outcome;
  auto future = outcome.get_future();
  call.exchange().confirm_caller(
      [outcome = std::move(outcome)](const Result<>& one) mutable { outcome.set_value(one); });
  return future;
}

MATCHER_P2(FailsWith, code, words, "") {
  if (arg) return false;
  *result_listener << code_name(arg.error().code) << ": " << arg.error().message;
  return arg.error().code == code && arg.error().message.find(words) != std::string::npos;
}

}  // namespace kestrel::net
