#include "node/map_server.h"

#include "map/paging/index.h"
#include "net/echo_server.h"
#include "node/map_copies.h"
#include "support/maps.h"
#include "support/temp_dir.h"
#include "support/views.h"

namespace kestrel::node {
namespace {

// Stands for an ingest node.
struct Holder {
  explicit Holder(bool works) : is_working(works) {
    echo.router.handle(kMapChunk, [this](const auto& call) {
      ++calls;
      call.reply(is_working ? Result<pb::MapChunk>{} : error(Code::kUnavailable, "cut off"));
    });
    echo.start();
  }

  std::atomic<bool> is_working;
  std::atomic<int> calls = 0;
  net::EchoServer echo;
};

TEST(MapServer, PassesChunksOnFromOneIngestNodeForAsLongAsThatGivesThem) {
  Holder first{false};
  Holder second{true};
  cluster::pb::Layout layout;
  for (const Holder* holder : {&first, &second}) {
    cluster::pb::Node& node = *layout.add_nodes();
    node.set_name(std::to_string(layout.nodes_size()));
    node.set_url(holder->echo.server.url());
    node.set_role(cluster::pb::INGEST);
  }
  cluster::ViewSource views;
  views.publish(test::view_of(layout));
  const test::TempDir data;
  prepare::build_map(test::grid_network(2, 2), {}, data / "own.map");
  MapFolder folder{data / "own.map", data / "maps"};
  net::EchoServer node;
  const MapServer server{folder, node.router, views, {}};
  const std::string url = node.start();

  const net::LoopThread caller{"caller"};
  pb::MapChunkRequest request;
  request.set_map("0123456789abcdef");
  request.set_pass_on(true);
  for (int chunk = 0; chunk < 3; ++chunk) EXPECT_TRUE(caller.call(url, kMapChunk, request, net::kPatience));
  EXPECT_EQ(first.calls, 1);
  first.is_working = true;
  second.is_working = false;
  EXPECT_TRUE(caller.call(url, kMapChunk, request, net::kPatience));
  node.server.stop();
}

TEST(MapDownload, GivesUpTheWholeFileOnceASourceHasItsIndex) {
  const test::TempDir data;
  prepare::build_map(test::grid_network(2, 2), {}, data / "own.map");
  const map::Map map = map::Map::open(data / "own.map");
  std::filesystem::copy_file(data / "own.map", data / "long.map");
  std::filesystem::resize_file(data / "long.map", 64 << 20);
  ChunkReader file{data / "long.map"};
  std::atomic<bool> has_begun = false;
  net::EchoServer source;
  source.router.handle(kMapChunk, [&](const auto& call) {
    call.reply(has_begun.exchange(true) ? error(Code::kResourceExhausted, "busy") : file.read(0));
  });
  source.router.handle(kMapIndex, [&](const auto& call) {
    pb::MapIndex reply;
    reply.set_index(map::to_bytes(map::index_of(map)));
    call.reply(has_begun ? Result<pb::MapIndex>{reply} : error(Code::kNotFound, "none yet"));
  });
  const std::string url = source.start();

  const Instant deadline = BootClock::now() + 20s;
  const Download download{.file = data / "fetched.map",
                          .map_id = map.id(),
                          .sources = [&] { return std::vector{url}; },
                          .go_on = [&](double) { return BootClock::now() < deadline; },
                          .instead = [&](const map::pb::Index&) { return std::optional{map}; }};
  EXPECT_EQ(download_map(net::LoopThread{"caller"}, download).id(), map.id());
  EXPECT_TRUE(has_begun);
  EXPECT_EQ(std::distance(std::filesystem::directory_iterator{data.path()}, {}), 2);
  source.server.stop();
}

}  // namespace
}  // namespace kestrel::node
