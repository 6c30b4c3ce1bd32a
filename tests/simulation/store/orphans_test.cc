// One copy of a log whose writer started three times, and twice lost the end of what it had written:
//
//   1.0 - 1.1 - 1.2 - 1.3 - 3.0
//            `- 2.0
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "simulation/world/faulty_disk.h"
#include "store/replica/logs.h"

namespace kestrel::simulation {
namespace {

using store::Position;
using testing::ElementsAre;

class StoreOrphans : public testing::Test {
 protected:
  StoreOrphans() {
    disk_.attach(machine_);
    scope_.spawn([](store::Storage& storage) -> net::Task<> { co_await storage.open(false); }(storage_));
    world_.run_for(1s);
    take({}, {{}, {1, 0}, {1, 1}});
  }

  // A page from a peer that was asked for what follows `after`. The first of `chain` is what its entries go on from.
  void take(Position after, const std::vector<Position>& chain) {
    store::pb::Page page;
    page.set_writer(roster_.self().id.value);
    store::wire::save(after, *page.mutable_after());
    for (size_t index = 1; index < chain.size(); ++index) {
      store::Entry entry{std::span<const store::Part>{}};
      entry.place(chain[index], chain[index - 1]);
      page.add_entries(entry.bytes());
    }
    logs_.take(page);
    world_.run_for(1s);
  }

  std::vector<Position> on_disk() {
    std::vector<Position> positions;
    for (const auto& [key, value] : disk_.contents().table) {
      if (key[0] == store::keys::kEntry) positions.push_back(store::Entry::parse(*value)->position());
    }
    return positions;
  }

  World world_{1};
  Machine& machine_ = world_.add_machine("http://a:1", [](Machine&) { return std::make_shared<int>(); });
  FaultyDisk disk_{world_};
  net::Scope scope_{machine_};
  store::Storage storage_{scope_, disk_, [](const Error& failure) { ADD_FAILURE() << failure.message; }};
  store::Roster roster_{storage_, machine_.url()};
  store::Budgets budgets_;
  store::Logs logs_{scope_, storage_, roster_, budgets_};
  store::Log& log_ = logs_.of(roster_.self().id);
};

TEST_F(StoreOrphans, ACopyGoesBackForTheEntriesThatItsOrphansHid) {
  take({1, 1}, {{1, 1}, {2, 0}});
  log_.settle({1, 3});
  EXPECT_EQ(log_.settled(), (Position{1, 1}));

  take({2, 0}, {{1, 3}, {3, 0}});
  EXPECT_EQ(log_.synced_end(), (Position{1, 1}));
  take({1, 1}, {{1, 1}, {1, 2}, {1, 3}, {3, 0}});
  EXPECT_THAT(on_disk(), ElementsAre(Position{1, 0}, Position{1, 1}, Position{1, 2}, Position{1, 3}, Position{3, 0}));
}

TEST_F(StoreOrphans, ALateOrphanDoesNotDisplaceSettledEntries) {
  take({1, 1}, {{1, 1}, {1, 2}, {1, 3}});
  roster_.begin_epoch(3);
  roster_.set_cutoff({1, 1});
  log_.settle({1, 3});

  take({1, 1}, {{1, 1}, {2, 0}});
  EXPECT_THAT(on_disk(), ElementsAre(Position{1, 0}, Position{1, 1}, Position{1, 2}, Position{1, 3}));
}

}  // namespace
}  // namespace kestrel::simulation
