#include <gtest/gtest.h>

#include "api/osrm/writer.h"

namespace kestrel::api::osrm {
namespace {

TEST(OsrmWriter, RoundsNumbersAndWritesNoSpareZeros) {
  Writer json;
  json.array([&] {
    for (const double value : {0.0, -0.04, 0.06, 12.34, 99.96, 100.0, -7.25, 1e20}) json.number(value);
    json.number(3.05, 100);
    json.location(Coordinate::from_degrees(-0.000101, 41.15));
  });
  EXPECT_EQ(json.take(), "[0,0,0.1,12.3,100,100,-7.3,1e+20,3.05,[-0.000101,41.15]]");
}

}  // namespace
}  // namespace kestrel::api::osrm
