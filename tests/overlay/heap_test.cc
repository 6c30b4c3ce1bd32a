#include "overlay/cells/heap.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "base/random.h"

namespace kestrel::overlay {
namespace {

constexpr size_t kMiB = 1 << 20;

TEST(Heap, PiecesNeverOverlapAndHolesJoinAgain) {
  Heap heap{kMiB};
  Random random{1};
  std::vector<Heap::Piece> pieces(50);
  std::vector<size_t> sizes(pieces.size());
  for (int step = 0; step < 5000; ++step) {
    const size_t i = random.below(pieces.size());
    ASSERT_EQ(std::count(pieces[i].get(), pieces[i].get() + sizes[i], static_cast<std::byte>(i)), sizes[i]);
    pieces[i] = heap.take(sizes[i] = random.below(10'000));
    std::fill_n(pieces[i].get(), sizes[i], static_cast<std::byte>(i));
  }
  EXPECT_THROW(heap.take(kMiB - 64), Heap::Full);
  pieces.clear();
  EXPECT_EQ(heap.take(kMiB - 64).get(), heap.first());
}

TEST(Heap, GivesBackOnlyPagesThatHaveLongBeenIdle) {
  Heap heap{16 * kMiB};
  Heap::Piece kept = heap.take(3 * kMiB), dropped = heap.take(6 * kMiB);
  std::fill_n(kept.get(), 3 * kMiB, std::byte{1});
  std::fill_n(dropped.get(), 6 * kMiB, std::byte{2});
  dropped = nullptr;
  heap.release_idle_pages();
  EXPECT_EQ(heap.first()[5 * kMiB], std::byte{2});
  for (int snapshot = 0; snapshot < 20; ++snapshot) heap.release_idle_pages();
  EXPECT_EQ(heap.first()[5 * kMiB], std::byte{0});
  EXPECT_EQ(std::count(kept.get(), kept.get() + 3 * kMiB, std::byte{1}), 3 * kMiB);
}

TEST(Heap, KeepsThePagesOfItsNextSnapshotWhileAnotherRegionHasItsTurn) {
  Heap heap{16 * kMiB};
  Heap::Piece last = heap.take(6 * kMiB), next = heap.take(6 * kMiB);
  std::fill_n(last.get(), 6 * kMiB, std::byte{1});
  Heap::release_all_idle_pages();
  last = nullptr;
  Heap::release_all_idle_pages();
  EXPECT_EQ(heap.first()[3 * kMiB], std::byte{1});
  for (int snapshot = 0; snapshot < 3; ++snapshot) Heap::release_all_idle_pages();
  EXPECT_EQ(heap.first()[3 * kMiB], std::byte{0});
}

TEST(Heap, CountsWhatIsTakenAndIdleAndGivesThatBackOnDemand) {
  const Heap::Use before = Heap::use_by(Heap::Kind::kLabels);
  Heap heap{16 * kMiB, Heap::Kind::kLabels};
  Heap::Piece kept = heap.take(4 * kMiB - 64), dropped = heap.take(6 * kMiB - 64);
  std::fill_n(heap.first(), 10 * kMiB, std::byte{1});
  dropped = nullptr;
  EXPECT_EQ(Heap::use_by(Heap::Kind::kLabels).taken, before.taken + 4 * kMiB);
  EXPECT_EQ(Heap::use_by(Heap::Kind::kLabels).idle, before.idle + 6 * kMiB);
  Heap::release_all_idle_pages();
  EXPECT_LE(Heap::use_by(Heap::Kind::kLabels).idle, before.idle);
  EXPECT_EQ(std::count(heap.first(), heap.first() + 10 * kMiB, std::byte{1}), 4 * kMiB);
}

}  // namespace
}  // namespace kestrel::overlay
