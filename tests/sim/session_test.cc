#include "tools/sim/session.h"

#include <gmock/gmock.h>

namespace kestrel::sim {
namespace {

using testing::HasSubstr;

Result<Order> parse(const std::string& line) {
  return parse_order(line, {{"jam", {{"metres", 600, 50, 5000}, {"seconds", 300, 1, 1000}}}, {"clear", {}}});
}

TEST(Order, HasAPlaceAndNumbersWithDefaults) {
  const Order order = parse(" jam -8.5,41.25  metres=800\r").value();
  EXPECT_EQ(order.verb, "jam");
  EXPECT_EQ(order.place, Coordinate::from_degrees(-8.5, 41.25));
  EXPECT_EQ(order.number("metres"), 800);
  EXPECT_EQ(order.number("seconds"), 300);
}

TEST(Order, ErrorsNameTheCause) {
  EXPECT_THAT(parse("jump").error().message, HasSubstr("clear, jam"));
  EXPECT_THAT(parse("jam miles=2").error().message, HasSubstr("miles"));
  EXPECT_THAT(parse("jam metres=nan").error().message, HasSubstr("from 50 to 5000"));
  EXPECT_THAT(parse("jam 200,10").error().message, HasSubstr("LON,LAT"));
  EXPECT_THAT(parse("jam here").error().message, HasSubstr("LON,LAT"));
}

}  // namespace
}  // namespace kestrel::sim
