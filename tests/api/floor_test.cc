#include "api/floor.h"

#include <gmock/gmock.h>

#include "net/loop_thread.h"

namespace kestrel::api {
namespace {

using testing::HasSubstr;
using testing::Not;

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

TEST_F(Floor, StaysWithTheConnectionAndNeverFalls) {
  raise_floor(*request(), 9);
  raise_floor(*request(), 8);
  EXPECT_EQ(floor_of(*request()), 9);
}

TEST_F(Floor, IsTheNewestCookie) {
  const auto exchange = request("Cookie", "kestrel_snapshot_7=1; theme=dark; kestrel_snapshot_5=1");
  EXPECT_EQ(floor_of(*exchange), 7);
  const std::string headers = raise_floor(*exchange, 8).text();
  EXPECT_THAT(headers, HasSubstr("Kestrel-Snapshot: 8\r\nSet-Cookie: kestrel_snapshot_8=1;"));
  EXPECT_THAT(headers, HasSubstr("Set-Cookie: kestrel_snapshot_7=; Path=/; Max-Age=0"));
  EXPECT_THAT(raise_floor(*exchange, 7).text(), Not(HasSubstr("Set-Cookie")));
}

TEST_F(Floor, MayBeSentBackInItsHeader) {
  EXPECT_EQ(floor_of(*request("kestrel-snapshot", "12")), 12);
  EXPECT_THROW(floor_of(*request("kestrel-snapshot", "new")), Failure);
}

}  // namespace
}  // namespace kestrel::api
