// Real etcd members under `kestrel etcd`.
#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <csignal>
#include <fstream>

#include "cluster/directory.h"
#include "cluster/etcd/member.h"
#include "cluster/etcd/pass.h"
#include "cluster/eventually.h"
#include "cluster/methods.h"
#include "net/loop_thread.h"
#include "support/free_ports.h"
#include "support/temp_dir.h"

namespace kestrel::cluster {
namespace {

namespace fs = std::filesystem;

constexpr const char* kSecret = "a-secret-that-is-long-enough";
constexpr const char* kPut = R"({"key":"aw==","value":"dg=="})";

struct EtcdTest : testing::Test {
  void SetUp() override {
    std::ofstream{folder / "secret"} << kSecret;
    for (int i = 0; i < 3; ++i) urls.push_back(fmt::format("http://127.0.0.1:{}", port + i * etcd::kPortsOfMember));
    for (int i = 0; i < 3; ++i) start(i);
    ASSERT_TRUE(all_take_writes());
  }

  fs::path data(int member) const { return folder / std::to_string(member); }

  void start(int member) {
    members[member].emplace(std::vector<std::string>{KESTREL_PROGRAM, "etcd", "--listen", urls[member].substr(7),
                                                     "--members", fmt::to_string(fmt::join(urls, ",")), "--data",
                                                     data(member), "--secret-file", folder / "secret"});
  }

  void kill(int member) {
    members[member].reset();
    const std::string own_port = fmt::format("127.0.0.1:{}", port + member * etcd::kPortsOfMember + 1);
    ASSERT_TRUE(eventually([&] {
      const auto response = caller.send(own_port, {.verb = "GET", .target = "/version"}, 10s);
      return !response && response.error().message.ends_with("refused");
    }));
  }

  bool takes_a_write(int member) const {
    const auto response = caller.send(urls[member], {.target = "/v3/kv/put", .body = kPut}, 1s, net::Lane::kBulk);
    return response && response->status == 200;
  }
  bool all_take_writes() const {
    return eventually([&] { return takes_a_write(0) && takes_a_write(1) && takes_a_write(2); });
  }

  test::TempDir folder;
  int port = test::free_ports(3 * etcd::kPortsOfMember);
  std::vector<std::string> urls;
  std::array<std::optional<ChildProcess>, 3> members;
  net::LoopThread caller{"caller", {kSecret}};
};

TEST_F(EtcdTest, KeepsItsDataThroughARestartOfAll) {
  const auto put = caller.send(urls[0], {.target = "/v3/kv/put", .body = R"({"key":"a2VwdA==","value":"eWVz"})"}, 60s);
  ASSERT_EQ(put.value().status, 200);
  for (int i = 0; i < 3; ++i) kill(i);
  for (int i = 0; i < 3; ++i) start(i);
  ASSERT_TRUE(all_take_writes());
  EXPECT_THAT(caller.send(urls[2], {.target = "/v3/kv/range", .body = R"({"key":"a2VwdA=="})"}, 60s).value().body,
              testing::HasSubstr("eWVz"));
}

TEST_F(EtcdTest, RepairsEmptyDisks) {
  for (const int wiped : {1, 2, 3}) {
    for (int i = 0; i < wiped; ++i) kill(i);
    for (int i = 0; i < wiped; ++i) fs::remove_all(data(i));
    for (int i = 0; i < wiped; ++i) start(i);
    ASSERT_TRUE(all_take_writes()) << wiped << " wiped";
  }
}

TEST_F(EtcdTest, RepairsAnOldDisk) {
  kill(1);
  fs::copy(data(1), folder / "old", fs::copy_options::recursive);
  start(1);
  for (int i = 0; i < 10; ++i) ASSERT_TRUE(all_take_writes());
  kill(1);
  fs::remove_all(data(1));
  fs::rename(folder / "old", data(1));
  start(1);
  EXPECT_TRUE(all_take_writes());
}

TEST_F(EtcdTest, RepairsADamagedDisk) {
  kill(2);
  for (const auto& entry : fs::recursive_directory_iterator{data(2)}) {
    if (entry.is_regular_file()) std::fstream{entry.path()} << std::string(10'000, 'x');
  }
  start(2);
  EXPECT_TRUE(all_take_writes());
}

TEST_F(EtcdTest, PausingTheSupervisorPausesItsMember) {
  members[1]->signal(SIGSTOP);
  members[2]->signal(SIGSTOP);
  EXPECT_TRUE(eventually([&] { return !takes_a_write(0) && !takes_a_write(0) && !takes_a_write(0); }));
  members[1]->signal(SIGCONT);
  members[2]->signal(SIGCONT);
  EXPECT_TRUE(all_take_writes());
}

TEST_F(EtcdTest, IsClosedToThoseWithoutTheSecret) {
  const net::LoopThread stranger{"stranger", {.ca_file = data(0) / "peer-certificate.pem"}};
  EXPECT_EQ(stranger.send(urls[0], {.target = "/v3/kv/put", .body = kPut}, 60s).value().status, 401);
  for (const char* scheme : {"http", "https"}) {
    const auto put =
        caller.send(fmt::format("{}://127.0.0.1:{}", scheme, port + 1), {.target = "/v3/kv/put", .body = kPut}, 60s);
    EXPECT_TRUE(!put || put->status != 200) << "a browser, which trusts only the usual authorities, over " << scheme;
    const auto members =
        stranger.send(fmt::format("{}://127.0.0.1:{}", scheme, port + 2), {.verb = "GET", .target = "/members"}, 60s);
    EXPECT_TRUE(!members || members->status != 200) << scheme;
  }
}

// One ingest node, with nothing but its directory.
struct LoneNode {
  explicit LoneNode(const std::vector<std::string>& etcd_urls) {
    DirectoryOptions options{.ingest_urls = {server.url()}, .etcd_urls = etcd_urls, .region_segments = {100}};
    options.etcd_pass = etcd::pass_for(kSecret);
    options.self.set_name("ingest-0");
    options.self.set_role(pb::INGEST);
    options.self.set_url(server.url());
    directory.emplace(server.loop(0), router, options);
    server.start(router);
  }
  ~LoneNode() { server.stop(); }

  net::Router router;
  net::Server server{{.credentials = {kSecret}}};
  std::optional<Directory> directory;
};

TEST(PlainEtcd, IsNeverShownTheSecret) {
  std::promise<std::string> headers;
  std::once_flag first;
  net::Router router;
  router.handle("POST", "/v3/*", net::Access::kOpen, [&](const net::ExchangePtr& exchange) {
    std::call_once(first, [&] { headers.set_value(exchange->request().headers.text()); });
  });
  net::Server plain{{}};
  plain.start(router);
  const LoneNode node{{plain.url()}};
  const std::string seen = headers.get_future().get();
  EXPECT_THAT(seen, testing::Not(testing::HasSubstr(kSecret)));
  EXPECT_THAT(seen, testing::Not(testing::HasSubstr("Authorization")));
}

TEST_F(EtcdTest, AControllerKeepsItsLeaseAndLayoutThereAndRestoresThem) {
  const LoneNode node{urls};
  const auto is_stored = [&] {
    const auto status = caller.call(node.server.url(), kStatus, {}, 1s);
    // Counts the keys under /kestrel/.
    const auto keys = caller.send(
        urls[0], {.target = "/v3/kv/range", .body = R"({"key":"L2tlc3RyZWwv","range_end":"L2tlc3RyZWww"})"}, 1s);
    return status && status->etcd() == "ok" && keys && keys->body.find(R"("count":"2")") != std::string::npos;
  };
  ASSERT_TRUE(eventually(is_stored));
  for (int i = 0; i < 3; ++i) kill(i);
  for (int i = 0; i < 3; ++i) fs::remove_all(data(i));
  for (int i = 0; i < 3; ++i) start(i);
  EXPECT_TRUE(eventually(is_stored));
}

}  // namespace
}  // namespace kestrel::cluster
