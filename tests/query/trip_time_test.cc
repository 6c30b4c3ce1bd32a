#include <gtest/gtest.h>

#include "base/clock.h"
#include "query/limits.h"
#include "snapshot/snapshot.pb.h"

namespace kestrel::query {
namespace {

TEST(TripTime, IsTakenByANodeWhoseClockIsAhead) {
  const int64_t cluster_ms = unix_now_ms() - to_ms(2h);
  snapshot::pb::Manifest manifest;
  manifest.add_seals()->set_made_unix_ms(cluster_ms);
  v1::MatrixRequest request;
  for (v1::Point* point : {request.add_sources(), request.add_targets()}) {
    point->set_lon(10);
    point->set_lat(45);
  }
  request.set_depart_unix_ms(cluster_ms + to_ms(10min));
  EXPECT_TRUE(check_request(request));
  EXPECT_TRUE(check_is_near(request.depart_unix_ms(), true, manifest));
  for (const Duration off : {-2h, 400 * 24h}) EXPECT_FALSE(check_is_near(cluster_ms + to_ms(off), true, manifest));
}

}  // namespace
}  // namespace kestrel::query
