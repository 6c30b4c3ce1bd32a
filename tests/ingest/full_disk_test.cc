// A real ingest node whose reserve is larger than any disk.
#include <gmock/gmock.h>

#include <thread>

#include "ingest/ingest_role.h"
#include "net/loop_thread.h"
#include "support/maps.h"
#include "support/temp_dir.h"

namespace kestrel::ingest {
namespace {

std::string warning_with_reserve(uint64_t reserve_bytes) {
  const test::TempDir folder;
  const map::Library maps{test::make_map(test::grid_network(2, 2))};
  const std::string url = "http://127.0.0.1:0";
  cluster::DirectoryOptions options{.ingest_urls = {url}, .map_id = maps.initial().id()};
  options.self.set_name("alone");
  options.self.set_role(cluster::pb::INGEST);
  options.self.set_url(url);
  net::Router router;
  net::LoopThread thread{"directory"};
  cluster::Directory directory{thread.loop(), router, options};
  const IngestRole role{
      maps, router, directory, {.data = folder / "node", .budgets = {.reserve_bytes = reserve_bytes}}};
  const auto is_measured = [](uint64_t bytes) { return bytes != 0 && bytes != UINT64_MAX; };
  while (!is_measured(role.store_status()->free_bytes)) std::this_thread::sleep_for(10ms);

  std::promise<std::string> warning;
  directory.add_reporter([&, is_first = true](cluster::pb::Report& report) mutable {
    if (std::exchange(is_first, false)) warning.set_value(report.warning());
  });
  std::string text = warning.get_future().get();
  thread.stop();
  return text;
}

TEST(FullDisk, IsReportedThoughNoHistoryCouldBeCut) {
  EXPECT_THAT(warning_with_reserve(uint64_t{1} << 60),
              testing::MatchesRegex("its disk has only [0-9]+ MiB free, so it refuses batches; free some space"));
  EXPECT_EQ(warning_with_reserve(1), "");
}

}  // namespace
}  // namespace kestrel::ingest
