#include "map/paging/paged_file.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <future>
#include <set>

#include "base/clock.h"
#include "base/hash.h"
#include "support/temp_dir.h"

namespace kestrel::map {
namespace {

constexpr size_t kPageBytes = 64 << 10;
constexpr uint32_t kPages = 80;

// The kernel reads it, and so fails where a thread would wait.
bool is_readable(const PagedFile& file, uint32_t page) {
  std::array<int, 2> ends{};
  EXPECT_EQ(pipe(ends.data()), 0);
  const bool was_read = write(ends[1], file.bytes().data() + page * kPageBytes, 1) == 1;
  for (const int end : ends) close(end);
  return was_read;
}

class PagedFileTest : public testing::Test {
 protected:
  PagedFileTest() {
    for (uint64_t i = 0; truth_.size() < kPages * kPageBytes - 100; ++i) truth_ += static_cast<char>(mix64(i) | 1);
  }

  std::shared_ptr<PageStore> store(std::string_view name = "parts") const {
    return std::make_shared<PageStore>(folder_ / name, PageStore::kPartial);
  }
  PagedFile open(std::shared_ptr<PageStore> store) {
    std::vector<uint64_t> hashes;
    hashes.reserve(kPages);
    for (uint32_t page = 0; page < kPages; ++page) hashes.push_back(hash64(page_of(truth_, page)));
    return {truth_.size(), kPageBytes, hashes, std::move(store), [this](const PagedFile::Fetch& fetch) {
              fetched_bytes_ += fetch.extent.size;
              std::string content = truth_.substr(fetch.extent.offset, fetch.extent.size);
              if (source_lies_) ++content.back();
              return Result<std::string>{content};
            }};
  }
  static std::string_view page_of(std::string_view all, uint32_t page) {
    return all.substr(page * kPageBytes, kPageBytes);
  }
  static void ask_and_wait(PagedFile& file, uint32_t page) {
    while (!file.ask(page)) std::this_thread::sleep_for(1ms);
  }
  // A sweep passes over a page that a worker has yet to let go of.
  static void sweep_away(PagedFile& file, uint32_t page) {
    while (file.has(page)) file.sweep();
  }
  uint64_t pages_on_disk() const {
    struct stat status = {};
    stat((folder_ / "parts").c_str(), &status);
    return status.st_blocks * 512 / kPageBytes;
  }

  const test::TempDir folder_;
  std::string truth_;
  std::atomic<uint64_t> fetched_bytes_{0};
  std::atomic<bool> source_lies_{false};
};

// Writing through the mapping stands for a disk that gives other bytes after an eviction.
TEST_F(PagedFileTest, APageThatChangesEndsTheProcess) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  const auto damage = [&] {
    PagedFile file = open(store());
    ask_and_wait(file, 3);
    std::filesystem::remove_all(folder_.path());
    char* const page = const_cast<char*>(file.bytes().data()) + 3 * kPageBytes;
    mprotect(page, kPageBytes, PROT_READ | PROT_WRITE);
    page[kPageBytes - 1] ^= 2;
    std::this_thread::sleep_for(2min);
  };
  EXPECT_EXIT(damage(), testing::ExitedWithCode(EXIT_FAILURE), "damaged bytes");
}

TEST_F(PagedFileTest, FetchesAndStoresOnlyThePagesThatAreTouched) {
  const PagedFile file = open(store());
  EXPECT_EQ(file.bytes()[7 * kPageBytes + 5], truth_[7 * kPageBytes + 5]);
  EXPECT_EQ(fetched_bytes_, kPageBytes);
  EXPECT_EQ(pages_on_disk(), 1);
  for (uint32_t page = 0; page < kPages; ++page) EXPECT_EQ(is_readable(file, page), page == 7);
}

TEST_F(PagedFileTest, KeepsAReaderWaitingWhileTheSourceGivesWrongBytes) {
  const PagedFile file = open(store());
  source_lies_ = true;
  std::future<char> read = std::async(std::launch::async, [&] { return file.bytes().back(); });
  while (fetched_bytes_ < 2 * kPageBytes) std::this_thread::sleep_for(1ms);
  EXPECT_FALSE(is_readable(file, kPages - 1));
  EXPECT_EQ(pages_on_disk(), 0);
  source_lies_ = false;
  EXPECT_EQ(read.get(), truth_.back());
}

TEST_F(PagedFileTest, FetchesAgainOnlyWhatACrashLeftTornOrMissing) {
  EXPECT_TRUE(open(store()).bytes() == truth_);
  std::fstream{folder_ / "parts"}.seekp(3 * kPageBytes + 4096) << std::string(4096, '\0');
  std::filesystem::resize_file(folder_ / "parts", truth_.size() - 1);
  fetched_bytes_ = 0;
  const PagedFile restarted = open(store());
  EXPECT_FALSE(is_readable(restarted, 0));
  EXPECT_TRUE(restarted.bytes() == truth_);
  EXPECT_EQ(fetched_bytes_, 2 * kPageBytes - 100);
}

TEST_F(PagedFileTest, KeepsInMemoryWhatTheDiskDoesNotTake) {
  const PagedFile file = open(store("no/such/folder"));
  EXPECT_TRUE(file.bytes() == truth_);
  EXPECT_EQ(file.status().unstored_bytes, file.status().present_bytes);
}

TEST_F(PagedFileTest, CountsItsBytesAsPagesComeMoveAndGo) {
  PagedFile file = open(store("no/such/folder"));
  const auto bytes = [&] {
    const PagedFile::Status status = file.status();
    return std::array{status.held_bytes, status.present_bytes, status.unstored_bytes};
  };
  const auto hold = [&](std::initializer_list<uint32_t> held) {
    std::vector<bool> pages(kPages);
    for (const uint32_t page : held) pages[page] = true;
    file.hold(pages);
    for (const uint32_t page : held) ask_and_wait(file, page);
  };
  constexpr uint64_t kOne = kPageBytes, kLast = kPageBytes - 100;
  hold({1, 2, kPages - 1});
  EXPECT_EQ(bytes(), (std::array{2 * kOne + kLast, 2 * kOne + kLast, 2 * kOne + kLast}));
  hold({2, 3});
  sweep_away(file, kPages - 1);
  sweep_away(file, 1);
  EXPECT_EQ(bytes(), (std::array{2 * kOne, 2 * kOne, 2 * kOne}));
  file.move_to(store());
  EXPECT_EQ(bytes(), (std::array{2 * kOne, 2 * kOne, uint64_t{0}}));
}

TEST_F(PagedFileTest, FreesTheDiskOfAPageOnlyOnceNoNeighbourUsesIt) {
  PagedFile one = open(store());
  PagedFile other = open(store());
  ask_and_wait(one, 4);
  ask_and_wait(other, 4);
  EXPECT_EQ(fetched_bytes_, kPageBytes);
  sweep_away(one, 4);
  EXPECT_FALSE(is_readable(one, 4));
  EXPECT_TRUE(page_of(other.bytes(), 4) == page_of(truth_, 4));
  sweep_away(other, 4);
  EXPECT_EQ(pages_on_disk(), 0);
}

TEST_F(PagedFileTest, KeepsPagesThatAreHeldOrStillAskedFor) {
  PagedFile file = open(store());
  std::vector<bool> held(kPages);
  held[9] = true;
  file.hold(held);
  while (!file.has(9)) std::this_thread::sleep_for(1ms);
  for (int sweep = 0; sweep < 3; ++sweep) {
    ask_and_wait(file, 2);
    file.sweep();
    EXPECT_TRUE(file.has(9) && file.has(2));
  }
}

TEST_F(PagedFileTest, DropsAnIdlePageThatWasReadUnaskedByAThreadThatMayWaitAgain) {
  PagedFile file = open(store());
  std::jthread{[&] {
    PagedFile::let_this_thread_wait_again();
    const volatile char* const first = file.bytes().data();
    const char read = *first;
    // The worker that has fetched it may still be busy with it.
    for (int sweep = 0; sweep < 10'000 && file.has(0); ++sweep, std::this_thread::sleep_for(1ms)) file.sweep();
    EXPECT_FALSE(file.has(0));
    const char read_again = *first;
    EXPECT_EQ(read_again, read);
  }}.join();
}

TEST_F(PagedFileTest, AHeldPageThatTheKernelHasDroppedComesBackAloneUntilItsRunIsReadBack) {
  PagedFile file = open(store());
  file.hold(std::vector<bool>(kPages, true));
  ASSERT_EQ(file.bytes(), truth_);
  char* const start = const_cast<char*>(file.bytes().data());
  madvise(start, truth_.size(), MADV_DONTNEED);
  // The pages are mapped from a file that has no name, and is open in this process.
  for (const auto& open_file : std::filesystem::directory_iterator{"/proc/self/fd"}) {
    const int descriptor = std::stoi(open_file.path().filename());
    fdatasync(descriptor);
    posix_fadvise(descriptor, 0, 0, POSIX_FADV_DONTNEED);
  }
  const auto cached_bytes = [&] {
    std::vector<unsigned char> is_cached(truth_.size() / getpagesize() + 1);
    mincore(start, truth_.size(), is_cached.data());
    return std::ranges::count(is_cached, 1) * getpagesize();
  };
  const int64_t before = cached_bytes();
  EXPECT_EQ(file.bytes()[5 * kPageBytes], truth_[5 * kPageBytes]);
  EXPECT_LE(cached_bytes() - before, int64_t{kPageBytes});

  // A file system in memory drops nothing.
  const int64_t expected = std::max<int64_t>(before, PageStore::kHugePageBytes);
  file.read_back(UINT64_MAX);
  for (int waits = 0; waits < 10'000 && cached_bytes() < expected; ++waits) std::this_thread::sleep_for(1ms);
  EXPECT_GE(cached_bytes(), expected);
  EXPECT_LE(cached_bytes(), before + int64_t{PageStore::kHugePageBytes});
}

TEST_F(PagedFileTest, ReadsRightWhilePagesAreSweptAndMoved) {
  PagedFile file = open(store());
  PagedFile neighbour = open(store());
  const std::jthread tidier{[&](const std::stop_token& stop) {
    for (int round = 0; !stop.stop_requested(); ++round) {
      file.sweep();
      neighbour.sweep();
      file.hold(std::vector<bool>(kPages, round % 16 == 0));
      if (round % 4 == 0) file.move_to(store(round % 8 == 0 ? "parts" : "other"));
    }
  }};
  for (uint64_t read = 0; read < 20'000; ++read) {
    const uint32_t page = mix64(read) % kPages;
    ASSERT_TRUE(page_of(file.bytes(), page) == page_of(truth_, page));
  }
}

TEST_F(PagedFileTest, LetsOtherFaultsEndTheProcess) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  const auto write_at = [this](bool into_the_file) {
    const PagedFile file = open(std::make_shared<PageStore>());
    std::filesystem::remove_all(folder_ / "");  // This process will run no destructor.
    void* unreadable = mmap(nullptr, 1, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    *static_cast<volatile char*>(into_the_file ? const_cast<char*>(file.bytes().data()) : unreadable) = 1;
  };
  EXPECT_DEATH(write_at(false), "");
  EXPECT_DEATH(write_at(true), "");
}

TEST_F(PagedFileTest, ReadsRightWhileItsStoreIsOverwrittenOrCut) {
  for (uint64_t seed = 0; seed < 12; ++seed) {
    const std::filesystem::path stored = folder_ / "stored";
    std::ofstream{stored} << truth_;
    PagedFile file = open(std::make_shared<PageStore>(stored, seed % 2 == 0 ? PageStore::kWhole : PageStore::kPartial));
    for (uint32_t page = 0; page < kPages; page += 1 + seed % 3) ask_and_wait(file, page);
    const std::jthread reader{[&](const std::stop_token& stop) {
      while (!stop.stop_requested()) EXPECT_TRUE(file.bytes() == truth_) << "seed " << seed;
    }};
    for (uint64_t harm = 0; harm < 5; ++harm) {
      const size_t offset = mix64(5 * seed + harm) % truth_.size();
      if (offset % 3 == 0) std::filesystem::resize_file(stored, offset);
      std::fstream{stored}.seekp(offset) << "overlaid";
      EXPECT_TRUE(file.bytes() == truth_) << "seed " << seed;
    }
  }
}

TEST_F(PagedFileTest, SharesAWholeStoreAndCopiesNothingOfIt) {
  std::ofstream{folder_ / "whole"} << truth_;
  const PagedFile file = open(std::make_shared<PageStore>(folder_ / "whole", PageStore::kWhole));
  EXPECT_TRUE(file.bytes() == truth_);
  std::ifstream mappings{"/proc/self/maps"};
  int shared = 0;
  for (std::string line; std::getline(mappings, line);) {
    if (line.find(folder_.path()) == std::string::npos) continue;
    EXPECT_TRUE(line.ends_with("/whole")) << line;
    ++shared;
  }
  EXPECT_GT(shared, 0);
}

TEST_F(PagedFileTest, WritesAPageOnceUntilAnotherProgramOpensTheStore) {
  const auto mapped_files = [&] {
    std::set<std::string> names;
    std::ifstream mappings{"/proc/self/maps"};
    for (std::string line; std::getline(mappings, line);) {
      if (line.find(folder_.path()) != std::string::npos) names.insert(line.substr(line.rfind('/')));
    }
    return names;
  };
  PagedFile file = open(store());
  file.hold(std::vector<bool>(kPages, true));
  EXPECT_TRUE(file.bytes() == truth_);
  EXPECT_EQ(mapped_files(), std::set<std::string>{"/parts"});

  std::ifstream{folder_ / "parts"}.close();
  EXPECT_FALSE(mapped_files().contains("/parts"));
  EXPECT_EQ(file.status().present_bytes, truth_.size());
  EXPECT_TRUE(file.bytes() == truth_);
  EXPECT_EQ(fetched_bytes_, truth_.size());
}

}  // namespace
}  // namespace kestrel::map
