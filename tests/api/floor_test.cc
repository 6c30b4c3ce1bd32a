#include "api/floor.h"

#include <gmock/gmock.h>

#include "net/loop_thread.h"

namespace kestrel::api {
namespace {

class Floor : public testing::Test {
 protected:
  net::ExchangePtr request(std::string_view header = "Accept", std::string_view value = "*/*") {
    net::Request request;
    request.headers.add(header, value);
    return std::make_shared<net::Exchange>(thread.loop(), request, session, BootClock::now(), [](net::Response) {});
  }

  net::LoopThread thread{"test"};
  std::shared_ptr<net::Session> session = std::make_shared<net::Session>();
};

TEST_F(Floor, IsAbsentByDefault) { EXPECT_EQ(floor_of(*request()), 0); }

TEST_F(Floor, MayBeSentBackInItsHeader) {
  EXPECT_EQ(floor_of(*request("kestrel-snapshot", "12")), 12);
  EXPECT_THROW(floor_of(*request("kestrel-snapshot", "new")), Failure);
}

}  // namespace
}  // namespace kestrel::api
