#include <gtest/gtest.h>
#include <unistd.h>

#include <csignal>
#include <thread>

#include "base/process.h"

namespace kestrel {
namespace {

[[noreturn]] void wait_beside_an_earlier_thread(int number) {
  std::thread earlier{[] { std::this_thread::sleep_for(10min); }};
  StopSignals signals;
  pthread_kill(earlier.native_handle(), number);
  earlier.detach();
  _exit(signals.wait(1min) ? 0 : 1);
}

TEST(StopSignalsDeathTest, ASignalThatAnEarlierThreadGetsIsStillWaitedFor) {
  EXPECT_EXIT(wait_beside_an_earlier_thread(SIGINT), testing::ExitedWithCode(0), "");
  EXPECT_EXIT(wait_beside_an_earlier_thread(SIGTERM), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace kestrel
