#include "net/echo_server.h"
#include "query/limits.h"
#include "query/staging/shelf.h"

namespace kestrel::query {
namespace {

using net::FailsWith;

StagedPtr staged(SnapshotId id) {
  auto snapshot = std::make_shared<snapshot::Snapshot>();
  snapshot->manifest.set_id(id);
  return std::make_shared<const Staged>(Staged{snapshot});
}

TEST(Shelf, ServesNoSnapshotBeforeItIsInService) {
  Shelf shelf;
  shelf.put(staged(2));
  shelf.put(staged(1));
  EXPECT_EQ(shelf.choose(0), nullptr);
  shelf.set_in_service(1);
  EXPECT_EQ(shelf.choose(0)->id(), 1);
  EXPECT_EQ(shelf.choose(2), nullptr);
  EXPECT_EQ(shelf.choose(2, 2)->id(), 2);
  shelf.set_in_service(3);
  EXPECT_EQ(shelf.choose(1)->id(), 2);
  EXPECT_EQ(shelf.choose(3), nullptr);
}

TEST(Shelf, KeepsTheSnapshotThatItAnswersFrom) {
  Shelf shelf;
  for (SnapshotId id = 1; id <= 4; ++id) shelf.put(staged(id));
  shelf.set_in_service(2);
  shelf.keep_only(std::array<SnapshotId, 1>{4});
  for (SnapshotId id = 1; id <= 4; ++id) EXPECT_EQ(shelf.find(id) != nullptr, id % 2 == 0) << id;
}

TEST(Limits, NameTheFieldThatIsWrong) {
  v1::MatrixRequest request;
  request.add_sources();
  EXPECT_THAT(check_request(request), FailsWith(Code::kInvalidArgument, "targets: has 0 points"));
  request.add_targets();
  EXPECT_TRUE(check_request(request));
  request.mutable_targets(0)->set_heading(-1);
  EXPECT_TRUE(check_request(request));
  request.mutable_targets(0)->set_radius_m(-2);
  EXPECT_THAT(check_request(request), FailsWith(Code::kInvalidArgument, "targets[0]: radiusM -2"));
  request.mutable_sources(0)->set_lat(std::nan(""));
  EXPECT_THAT(check_request(request), FailsWith(Code::kInvalidArgument, "sources[0]: lon 0 and lat nan"));
  for (int i = 0; i < 1000; ++i) request.add_sources(), request.add_targets();
  EXPECT_THAT(check_request(request), FailsWith(Code::kInvalidArgument, "split it"));
}

}  // namespace
}  // namespace kestrel::query
