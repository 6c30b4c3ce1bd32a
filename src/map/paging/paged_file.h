#pragma once

#include <semaphore.h>

#include <array>
#include <atomic>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <span>
#include <thread>
#include <vector>

#include "base/clock.h"
#include "base/error.h"
#include "map/page_watch.h"
#include "map/paging/page_faults.h"
#include "map/paging/page_store.h"

namespace kestrel::map {

// An immutable file in memory, of which only some pages are there.
//
// A page is unreadable to the processor until its bytes have matched its hash, so no code can take an absent or
// unchecked one for data. A thread that touches one waits until it has been fetched, for as long as that takes. Those
// that must not wait call ask() first.
//
// A checked page cannot change. It is mapped from the store only while a lease keeps other writers off that. Otherwise
// it is copied into a file that has no name, or into memory if the disk has no room.
//
// Every method may be called from any thread.
class PagedFile {
 public:
  struct Fetch {
    Extent extent;
    // Something is waiting for it.
    bool is_urgent = false;
    std::function<bool(std::string_view)> is_sound;
    std::stop_token stop;
    // Set by a Pager: a region whose nodes have these pages too. Empty for those that every node has.
    std::optional<uint32_t> region;
  };
  // Blocks. Several threads call it at once.
  using Source = std::function<Result<std::string>(const Fetch&)>;

  struct Status {
    uint64_t present_bytes = 0;
    // Those of them that are not on the disk.
    uint64_t unstored_bytes = 0;
    // Of the pages that are held, whether or not they are there yet.
    uint64_t held_bytes = 0;
    // How many pages were touched before they were there.
    uint64_t faults = 0;
    // Why the last fetch of held pages failed, if it did.
    std::string problem;
  };

  PagedFile(uint64_t size, uint32_t page_bytes, std::vector<uint64_t> hashes, std::shared_ptr<const PageStore> store,
            Source source);
  ~PagedFile();

  std::string_view bytes() const { return {start_.get(), size_}; }
  size_t page_count() const { return pages_.size(); }
  Status status() const;

  // Returns whether the page is there. If so it stays until the next sweep but one, and if not it is fetched at once.
  bool ask(uint32_t page);
  // Like touching these bytes of the file, but it returns false once a page has taken longer than `patience`.
  bool await(std::span<const std::byte> bytes, Duration patience);
  // Has these pages fetched in the background and kept, in place of those that were held before.
  void hold(const std::vector<bool>& pages);
  bool has(uint32_t page) const { return pages_[page].is_present; }
  bool is_held(uint32_t page) const { return pages_[page].is_held; }
  bool holds(uint32_t page) const { return is_held(page) && has(page); }
  // Unless pages are mapped from a whole store, drops each page that is not held, was never waited for by a touch, and
  // was not asked for since the last sweep.
  void sweep();
  // What the kernel has evicted comes back 4 KiB at a time, each with a wait for the disk. This has it read the rest of
  // each held run that has begun to come back, up to about so many bytes, and does not wait for them.
  void read_back(uint64_t most_bytes);
  // For a thread that nothing else waits for. From now on its touches only ask for pages, so those are swept too.
  static void let_this_thread_wait_again();
  // Changes whenever other pages are held.
  uint32_t era() const { return era_; }

  // Goes on with another store, and gives that the pages which it lacks. Readers notice nothing. For one thread.
  void move_to(std::shared_ptr<const PageStore> store);

 private:
  struct Page {
    std::atomic<bool> is_present;
    // One thread has taken it, to load, move or drop it.
    std::atomic<bool> is_busy;
    std::atomic<bool> is_asked;
    std::atomic<bool> is_held;
    // A whole store has it, so it is opened when there is nothing else to do.
    std::atomic<bool> is_offered;
    std::atomic<bool> was_touched;
    std::atomic<bool> is_used;
    std::atomic<bool> is_unstored;
  };
  struct Run {
    uint32_t first = 0;
    uint32_t end = 0;
  };
  // The workers that fetch the pages which have one flag.
  struct Lane {
    std::atomic<bool> Page::* wants;
    // A signal handler may post it.
    sem_t news{};
    // Workers that took pages at once would split runs.
    std::mutex taking{};
    uint32_t next_page = 0;
  };

  // Where pages are looked for, and where they are mapped from.
  struct Stores {
    bool maps_whole() const { return is_leased && named->is_whole(); }

    std::shared_ptr<const PageStore> named;
    // Whether pages may be mapped from that.
    bool is_leased = false;
    std::shared_ptr<const PageStore> nameless;
  };

  Stores stores() const;
  // Changes the stores, and returns once no page is mapped from one that is no longer to be used. A run of pages for
  // which `closes` holds is not moved, and so is opened again when it is needed.
  void change_stores(const std::function<void(Stores&)>& change, const std::function<bool(Run)>& closes = {});
  static bool on_touch(void* self, size_t offset);
  void work(const std::stop_token& stop, Lane& lane);
  Run take_run(Lane& lane, std::atomic<bool> Page::* wants);
  void offer_stored_pages();
  Result<> load(Run run, bool is_urgent, const std::stop_token& stop);
  // These are the only ways for a page to become readable.
  bool open_stored(Run run, const Stores& stores);
  bool open_with(Run run, std::string_view content, const Stores& stores);
  bool open_in_place(Run run, const Stores& stores);
  void open_copy(Run run, std::string_view checked, const Stores& stores);
  void advise(Run run, int advice) const;
  void mark_open(Run run, bool is_stored);
  void move(Run pages, const Stores& stores, bool closes);
  void give_up_lease(const PageStore* leased);
  void close(uint32_t page);
  // Keeps `bytes` at the size of the pages that have the flag, and returns its earlier value. One thread at a time may
  // set each flag of a page.
  bool set_flag(uint32_t page, std::atomic<bool> Page::* flag, bool value, std::atomic<uint64_t>& bytes);
  void check_writes();
  void while_open(uint32_t page, const std::function<void()>& look);
  Extent extent_of(Run run) const;
  bool is_sound(Run run, std::string_view content) const;

  const uint64_t size_;
  const uint64_t page_bytes_;
  const std::vector<uint64_t> hashes_;
  const Source source_;
  const std::shared_ptr<char> start_;
  std::vector<Page> pages_;
  std::atomic<uint32_t> era_{0};
  std::atomic<uint32_t> next_to_read_back_{0};
  std::atomic<uint64_t> present_bytes_{0};
  std::atomic<uint64_t> unstored_bytes_{0};
  std::atomic<uint64_t> held_bytes_{0};
  std::atomic<uint64_t> faults_{0};
  std::atomic<bool> has_written_{false};
  std::atomic<bool> has_offered_{false};
  Lane urgent_{&Page::is_asked};
  Lane background_{&Page::is_held};

  std::mutex holding_;
  std::mutex moving_;
  mutable std::mutex mutex_;
  Stores stores_;
  std::string problem_;

  PageFaults watch_;
  PageWatch damage_watch_;
  std::vector<std::jthread> workers_;
  // Its thread moves pages, so it ends first.
  std::unique_ptr<FileLease> lease_;
};

}  // namespace kestrel::map
