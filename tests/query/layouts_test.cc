#include "query/staging/layouts.h"

#include <gtest/gtest.h>
#include <tbb/global_control.h>
#include <tbb/parallel_for_each.h>
#include <tbb/task_arena.h>

#include "base/side_by_side.h"
#include "map/paging/index.h"
#include "map/paging/pager.h"
#include "support/maps.h"

namespace kestrel::query {
namespace {

TEST(Layouts, AreWholeThoughTheirRegionsMoveAwayWhileTheyWaitForPages) {
  const map::Map whole = test::make_map(test::grid_network(30, 400, 200), {.region_segments = 16'000});
  std::atomic<bool> is_slow = false;
  std::atomic<bool> is_waiting = false;
  const auto source = [&](const map::PagedFile::Fetch& fetch) -> Result<std::string> {
    for (; is_slow; std::this_thread::sleep_for(1ms)) is_waiting = true;
    return std::string{whole.file_bytes().substr(fetch.extent.offset, fetch.extent.size)};
  };
  const map::Map map = map::Pager::open(map::index_of(whole), std::make_shared<map::PageStore>(), source, "parts");
  is_slow = true;
  const std::jthread leader{[&](const std::stop_token& stop) {
    while (!is_waiting && !stop.stop_requested()) std::this_thread::sleep_for(1ms);
    map.pager()->hold_only(map, {});
    std::this_thread::sleep_for(100ms);
    is_slow = false;
  }};

  Layouts layouts;
  const std::vector regions{RegionId{0}, RegionId{1}, RegionId{2}};
  EXPECT_NO_THROW(tbb::parallel_for_each(regions, [&](RegionId region) { layouts.region(map, region); }));
  EXPECT_TRUE(is_waiting);
  for (const RegionId region : regions)
    EXPECT_EQ(layouts.region(map, region)->bytes(), overlay::RegionLayout(whole, region).bytes());
}

TEST(SideBySide, AThrowCutsNoOtherTasksLoopShort) {
  const tbb::global_control threads{tbb::global_control::max_allowed_parallelism, 2};
  std::atomic<int> done = 0;
  const auto work = [&](size_t task) {
    std::this_thread::sleep_for(task == 0 ? 20ms : 100ms);
    if (task == 0) fail(Code::kOutOfRange, "too large");
    tbb::parallel_for(0, 1000, [&](int /*step*/) { ++done; });
  };
  EXPECT_THROW(tbb::task_arena{2}.execute([&] { side_by_side(2, work); }), Failure);
  EXPECT_EQ(done, 1000);
}

}  // namespace
}  // namespace kestrel::query
