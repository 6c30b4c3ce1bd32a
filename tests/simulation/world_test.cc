#include "simulation/world/world.h"

#include <gtest/gtest.h>

#include "net/scope.h"
#include "store/store.pb.h"

namespace kestrel::simulation {
namespace {

using Message = store::pb::Position;  // Any will do.
constexpr net::Method<Message, Message> kEcho{"/test/Echo"};

class TwoMachines : public testing::Test {
 protected:
  // The code of the outcome, or "ok".
  std::string call() {
    std::optional<Result<Message>> outcome;
    net::call(caller_, server_.url(), kEcho, Message{}, 1s, [&](Result<Message> reply) { outcome = std::move(reply); });
    EXPECT_TRUE(world_.run_until([&] { return outcome.has_value(); }, 2s));
    return std::string{*outcome ? "ok" : code_name(outcome->error().code)};
  }

  World world_{1};
  int served_ = 0;
  Machine& caller_ = world_.add_machine("http://caller:1", [](Machine&) { return nullptr; });
  Machine& server_ = world_.add_machine("http://server:1", [this](Machine& machine) {
    auto scope = std::make_shared<net::Scope>(machine);
    scope->serve(machine.router(), kEcho, [this](const auto& call) { ++served_, call.reply(call.request()); });
    return scope;
  });
};

TEST_F(TwoMachines, AKilledMachineRefusesAndAnUnpoweredOneIsSilent) {
  EXPECT_EQ(call(), "ok");
  server_.kill();
  EXPECT_EQ(call(), "unavailable");
  server_.cut_power();
  EXPECT_EQ(call(), "deadline_exceeded");
  server_.start();
  EXPECT_EQ(call(), "ok");
}

TEST_F(TwoMachines, APausedMachineServesOldRequestsWhenItWakes) {
  server_.pause();
  EXPECT_EQ(call(), "deadline_exceeded");
  EXPECT_EQ(served_, 0);
  server_.resume();
  world_.run_for(1ms);
  EXPECT_EQ(served_, 1);
}

TEST_F(TwoMachines, ALinkIsCutOneWay) {
  world_.network().cut(server_, caller_);
  EXPECT_EQ(call(), "deadline_exceeded");
  EXPECT_EQ(served_, 1);
}

}  // namespace
}  // namespace kestrel::simulation
