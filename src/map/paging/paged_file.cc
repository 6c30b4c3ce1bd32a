#include "map/paging/paged_file.h"

#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <random>

#include "base/hash.h"

namespace kestrel::map {
namespace {

// No run crosses a multiple of this, so that a full one can be a huge page.
constexpr uint64_t kRunBytes = PageStore::kHugePageBytes;
// With a full disk, calls for far places must not fill the memory too.
constexpr uint64_t kMostUnstoredExtraBytes = 512 << 20;
constexpr int kWorkersInLane = 3;
constexpr Duration kPauseAfterFailure = 100ms;
constexpr Duration kLongestCopying = 15s;

thread_local bool touches_only_ask = false;

void* map_unreadable(void* address, size_t size) {
  const int flags = MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE | (address == nullptr ? 0 : MAP_FIXED);
  void* mapped = mmap(address, size, PROT_NONE, flags, -1, 0);
  KESTREL_CHECK(mapped != MAP_FAILED);
  return mapped;
}

// Each post has a worker look through all the pages, so none is added to one that is still to be taken.
void nudge(sem_t& news) {
  if (int posts = 0; sem_getvalue(&news, &posts) != 0 || posts <= 0) sem_post(&news);
}

std::shared_ptr<char> reserve(size_t size) {
  size_t room = size + kRunBytes;
  void* start = map_unreadable(nullptr, room);
  const std::shared_ptr<void> all{start, [room](void* mapped) { munmap(mapped, room); }};
  return {all, static_cast<char*>(std::align(kRunBytes, size, start, room))};
}

}  // namespace

PagedFile::PagedFile(uint64_t size, uint32_t page_bytes, std::vector<uint64_t> hashes,
                     std::shared_ptr<const PageStore> store, Source source)
    : size_(size),
      page_bytes_(page_bytes),
      hashes_(std::move(hashes)),
      source_(std::move(source)),
      start_(reserve(size)),
      pages_(hashes_.size()),
      stores_{.nameless = std::make_shared<PageStore>(store->path(), PageStore::kNameless)},
      watch_(bytes(), on_touch, this),
      damage_watch_(bytes(), store->path().string()) {
  // Nodes that load a region at the same time then get most of it from each other.
  background_.next_page =
      std::random_device{}() % (pages_.size() + 1) * page_bytes_ / kRunBytes * kRunBytes / page_bytes_;
  for (Lane* lane : {&urgent_, &background_}) sem_init(&lane->news, 0, 0);
  move_to(std::move(store));
  damage_watch_.start(page_bytes_, [this](size_t offset, const auto& look) { while_open(offset / page_bytes_, look); });
  for (Lane* lane : {&urgent_, &background_}) {
    for (int i = 0; i < kWorkersInLane; ++i) {
      workers_.emplace_back([this, lane](const std::stop_token& stop) { work(stop, *lane); });
    }
  }
}

PagedFile::~PagedFile() {
  lease_.reset();
  for (std::jthread& worker : workers_) worker.request_stop();
  for (int i = 0; i < kWorkersInLane; ++i) {
    sem_post(&urgent_.news);
    sem_post(&background_.news);
  }
}

PagedFile::Status PagedFile::status() const {
  const std::scoped_lock lock{mutex_};
  return {present_bytes_, unstored_bytes_, held_bytes_, faults_, problem_};
}

bool PagedFile::ask(uint32_t page) {
  if (!pages_[page].is_used) pages_[page].is_used = true;
  if (has(page)) return true;
  if (!pages_[page].is_asked.exchange(true)) sem_post(&urgent_.news);
  return false;
}

bool PagedFile::await(std::span<const std::byte> bytes, Duration patience) {
  const size_t start = reinterpret_cast<const char*>(bytes.data()) - start_.get();
  for (size_t page = start / page_bytes_; page * page_bytes_ < start + bytes.size(); ++page) {
    if (!pages_[page].is_held && !pages_[page].was_touched) pages_[page].was_touched = true;
    if (has(page)) continue;
    for (const Instant since = BootClock::now(); !ask(page); std::this_thread::sleep_for(200us)) {
      if (BootClock::now() - since > patience) return false;
    }
  }
  return true;
}

void PagedFile::let_this_thread_wait_again() { touches_only_ask = true; }

bool PagedFile::on_touch(void* self, size_t offset) {
  PagedFile& file = *static_cast<PagedFile*>(self);
  const uint32_t page = offset / file.page_bytes_;
  if (!touches_only_ask && !file.pages_[page].is_held && !file.pages_[page].was_touched.exchange(true)) ++file.faults_;
  return file.ask(page);
}

void PagedFile::hold(const std::vector<bool>& pages) {
  const std::scoped_lock one_at_a_time{holding_};
  for (uint32_t page = 0; page < pages_.size(); ++page) {
    if (pages_[page].is_held) pages_[page].is_used = true;
    if (set_flag(page, &Page::is_held, pages[page], held_bytes_) && !pages[page]) advise({page, page + 1}, MADV_COLD);
    if (pages[page]) pages_[page].was_touched = false;
  }
  ++era_;
  sem_post(&background_.news);
  const std::scoped_lock lock{mutex_};
  problem_.clear();
}

// Once one call has waited for a far page, others will. Where all are on the disk already, they need not.
void PagedFile::offer_stored_pages() {
  if (!stores().maps_whole() || has_offered_.exchange(true)) return;
  for (Page& page : pages_) page.is_offered = true;
  sem_post(&background_.news);
}

void PagedFile::work(const std::stop_token& stop, Lane& lane) {
  pthread_setname_np(pthread_self(), "map-pages");
  const bool is_urgent = &lane == &urgent_;
  while (!stop.stop_requested()) {
    Run run = take_run(lane, lane.wants);
    if (run.first == run.end && !is_urgent) run = take_run(lane, &Page::is_offered);
    if (run.first == run.end) {
      if (!is_urgent) check_writes();
      if (is_urgent) nudge(background_.news);
      sem_wait(&lane.news);
      continue;
    }
    if (is_urgent && !pages_[run.first].is_held && !pages_[run.first].was_touched) offer_stored_pages();
    nudge(lane.news);  // There may be more, for another worker.
    const Result<> loaded = load(run, is_urgent, stop);
    for (uint32_t page = run.first; page < run.end; ++page) {
      pages_[page].is_offered = false;
      pages_[page].is_busy = false;
      pages_[page].is_asked = false;  // Whoever still waits asks again.
    }
    if (!is_urgent) {
      const std::scoped_lock lock{mutex_};
      problem_ = loaded || loaded.error().code == Code::kResourceExhausted ? "" : loaded.error().message;
    }
    if (!loaded) std::this_thread::sleep_for(kPauseAfterFailure);
  }
}

// It goes round, so pages that cannot be had keep no others waiting.
PagedFile::Run PagedFile::take_run(Lane& lane, std::atomic<bool> Page::* wants) {
  const auto take = [&](Page& page) { return page.*wants && !page.is_present && !page.is_busy.exchange(true); };
  const std::scoped_lock lock{lane.taking};
  uint32_t first = lane.next_page;
  for (size_t seen = 0; seen < pages_.size(); ++seen, ++first) {
    if (first == pages_.size()) first = 0;
    if (!take(pages_[first])) continue;
    uint32_t end = first + 1;
    while (end < pages_.size() && end * page_bytes_ % kRunBytes != 0 && take(pages_[end])) ++end;
    lane.next_page = end;
    return {first, end};
  }
  return {};
}

Result<> PagedFile::load(Run run, bool is_urgent, const std::stop_token& stop) {
  const Stores stores = this->stores();
  if (open_stored(run, stores)) return {};
  // The store may have some of them, and those must open even if no source answers.
  Run missing{run.end, run.first};
  for (uint32_t page = run.first; page < run.end; ++page) {
    if (!open_stored({page, page + 1}, stores)) missing = {std::min(missing.first, page), page + 1};
  }
  if (missing.first >= missing.end) return {};
  const auto is_extra = [](const Page& page) { return !page.is_held && !page.was_touched; };
  const auto burdens = [&](const Page& page) { return page.is_unstored && page.is_present && is_extra(page); };
  if (is_extra(pages_[missing.first]) &&
      std::ranges::count_if(pages_, burdens) * page_bytes_ > kMostUnstoredExtraBytes) {
    return error(Code::kResourceExhausted, "there is no room for more of the map");
  }
  const Result<std::string> content =
      source_({extent_of(missing), is_urgent, [&](std::string_view got) { return is_sound(missing, got); }, stop});
  if (!content) return error_of(content);
  if (!open_with(missing, *content, stores)) return error(Code::kDataLoss, "a part of the map arrived damaged");
  return {};
}

bool PagedFile::open_stored(Run run, const Stores& stores) {
  const Extent extent = extent_of(run);
  const auto is_right = [&](std::string_view content) { return is_sound(run, content); };
  if (stores.is_leased && stores.named->check_in_place(extent, is_right) && open_in_place(run, stores)) return true;
  const std::string content = stores.named->read(extent);
  if (!is_right(content)) return false;
  if (!stores.is_leased || !open_in_place(run, stores)) open_copy(run, content, stores);
  return true;
}

bool PagedFile::open_with(Run run, std::string_view content, const Stores& stores) {
  if (!is_sound(run, content)) return false;
  // With no lease this serves only the neighbours and the next start, which fetch the pages again if it fails.
  const bool is_written = stores.named->write(extent_of(run).offset, content);
  has_written_ = true;
  if (!is_written || !stores.is_leased || !open_in_place(run, stores)) open_copy(run, content, stores);
  return true;
}

bool PagedFile::open_in_place(Run run, const Stores& stores) {
  const Extent extent = extent_of(run);
  if (!stores.named->map_at(start_.get() + extent.offset, extent)) return false;
  mark_open(run, true);
  stores.nameless->release(extent);
  return true;
}

void PagedFile::open_copy(Run run, std::string_view checked, const Stores& stores) {
  const Extent extent = extent_of(run);
  char* const address = start_.get() + extent.offset;
  const bool is_stored = stores.nameless->write(extent.offset, checked) && stores.nameless->map_at(address, extent);
  if (!is_stored) map_copy_at(address, checked);
  has_written_ = true;
  mark_open(run, is_stored);
}

void PagedFile::advise(Run run, int advice) const {
  const Extent extent = extent_of(run);
  madvise(start_.get() + extent.offset, extent.size, advice);
}

void PagedFile::mark_open(Run run, bool is_stored) {
  // A full run is mapped as the huge page that the store has made of it. With MADV_HUGEPAGE, each touch of one that
  // the kernel has dropped would read megabytes, and so drop others.
  advise(run, MADV_RANDOM);
  if (pages_[run.first].is_held) advise(run, MADV_POPULATE_READ);
  for (uint32_t page = run.first; page < run.end; ++page) {
    set_flag(page, &Page::is_unstored, !is_stored, unstored_bytes_);
    set_flag(page, &Page::is_present, true, present_bytes_);
  }
}

void PagedFile::close(uint32_t page) {
  const Extent extent = extent_of({page, page + 1});
  if (set_flag(page, &Page::is_present, false, present_bytes_))
    map_unreadable(start_.get() + extent.offset, extent.size);
  set_flag(page, &Page::is_unstored, false, unstored_bytes_);
}

// The bytes are counted first, so whoever sees the flag change finds them in the status.
bool PagedFile::set_flag(uint32_t page, std::atomic<bool> Page::* flag, bool value, std::atomic<uint64_t>& bytes) {
  if (pages_[page].*flag == value) return value;
  const uint64_t size = extent_of({page, page + 1}).size;
  value ? bytes += size : bytes -= size;
  pages_[page].*flag = value;
  return !value;
}

void PagedFile::while_open(uint32_t page, const std::function<void()>& look) {
  if (!has(page) || pages_[page].is_busy.exchange(true)) return;
  const bool is_open = has(page);
  if (is_open) look();
  pages_[page].is_busy = false;
  if (is_open) return;
  // Workers have passed over it while it was busy.
  for (Lane* lane : {&urgent_, &background_}) sem_post(&lane->news);
}

// What a disk has failed to write is right only until the kernel drops it from its cache.
void PagedFile::check_writes() {
  if (!has_written_.exchange(false)) return;
  const Stores now = stores();
  if (now.is_leased && !now.named->is_whole() && !now.named->sync()) give_up_lease(now.named.get());
  if (!now.nameless->sync()) change_stores([](Stores& stores) { stores.nameless = std::make_shared<PageStore>(); });
}

void PagedFile::sweep() {
  const Stores stores = this->stores();
  if (stores.maps_whole()) return;
  for (uint32_t index = 0; index < pages_.size(); ++index) {
    Page& page = pages_[index];
    if (page.is_held || page.is_used.exchange(false) || page.was_touched || page.is_busy.exchange(true)) continue;
    close(index);
    for (const auto& store : {stores.named, stores.nameless}) store->release(extent_of({index, index + 1}));
    page.is_busy = false;
  }
  sem_post(&urgent_.news);  // Workers have passed over the pages that were busy.
}

void PagedFile::read_back(uint64_t most_bytes) {
  // The kernel reads no more for one piece of advice than the disk's read-ahead, which is at least this by default.
  constexpr uint64_t kAdvisedBytes = 128 << 10;
  const uint32_t step = std::max<uint32_t>(1, kRunBytes / page_bytes_), runs = (pages_.size() + step - 1) / step;
  const uint64_t small_page = getpagesize();
  std::vector<unsigned char> is_cached;
  for (uint64_t seen = 0, read = 0; seen < runs && read < most_bytes; ++seen) {
    const uint32_t first = next_to_read_back_++ % runs * step, end = std::min<uint32_t>(first + step, pages_.size());
    for (Run run{first, first}; run.first < end; run.first = ++run.end) {
      while (run.end < end && holds(run.end)) ++run.end;
      const auto [offset, size] = extent_of(run);
      is_cached.resize((size + small_page - 1) / small_page);
      if (size == 0 || mincore(start_.get() + offset, size, is_cached.data()) != 0) continue;
      const size_t missing = std::ranges::count_if(is_cached, [](unsigned char flags) { return (flags & 1) == 0; });
      if (missing == 0 || missing == is_cached.size()) continue;
      for (uint64_t at = 0; at < size; at += kAdvisedBytes)
        madvise(start_.get() + offset + at, std::min(kAdvisedBytes, size - at), MADV_WILLNEED);
      read += missing * small_page;
    }
  }
}

PagedFile::Stores PagedFile::stores() const {
  const std::scoped_lock lock{mutex_};
  return stores_;
}

void PagedFile::move_to(std::shared_ptr<const PageStore> store) {
  // The earlier store and its lease last until no page is mapped from it.
  const Stores earlier = stores();
  std::unique_ptr<FileLease> earlier_lease;
  change_stores([&](Stores& stores) {
    earlier_lease = std::exchange(lease_, store->lease([this, leased = store.get()] { give_up_lease(leased); }));
    stores.named = std::move(store);
    stores.is_leased = lease_ != nullptr;
  });
}

// The kernel waits only so long for the copy. A mere reader of a partial store must not end the process, however slow
// the disk is, and removing that store must not copy what is no longer held.
void PagedFile::give_up_lease(const PageStore* leased) {
  const Instant deadline = BootClock::now() + kLongestCopying;
  bool is_partial = false;
  const auto end_lease = [&](Stores& now) {
    if (now.named.get() != leased) return;
    is_partial = std::exchange(now.is_leased, false) && !leased->is_whole();
  };
  const auto is_needed = [](const Page& page) { return page.is_held || page.was_touched; };
  change_stores(end_lease, [&](Run run) {
    const std::span pages = std::span{pages_}.subspan(run.first, run.end - run.first);
    return is_partial && (BootClock::now() > deadline || std::ranges::none_of(pages, is_needed));
  });
}

void PagedFile::change_stores(const std::function<void(Stores&)>& change, const std::function<bool(Run)>& closes) {
  const std::scoped_lock one_at_a_time{moving_};
  const Stores keeps_its_locks = stores();
  Stores next = keeps_its_locks;
  change(next);
  {
    const std::scoped_lock lock{mutex_};
    stores_ = next;
  }
  // Page by page, all the huge pages would be lost.
  const uint32_t step = std::max<uint32_t>(1, kRunBytes / page_bytes_);
  for (uint32_t first = 0; first < pages_.size(); first += step) {
    const Run run{first, std::min<uint32_t>(first + step, pages_.size())};
    move(run, next, closes && closes(run));
  }
  sem_post(&background_.news);
}

void PagedFile::move(Run pages, const Stores& stores, bool closes) {
  for (uint32_t page = pages.first; page < pages.end; ++page) {
    while (pages_[page].is_busy.exchange(true)) std::this_thread::sleep_for(1ms);
  }
  for (Run run{pages.first, pages.first}; run.first < pages.end; run.first = ++run.end) {
    while (run.end < pages.end && has(run.end)) ++run.end;
    const auto [offset, size] = extent_of(run);
    if (size == 0) continue;
    if (!closes && (open_stored(run, stores) || open_with(run, std::string{bytes().substr(offset, size)}, stores)))
      continue;
    for (uint32_t page = run.first; page < run.end; ++page) close(page);
  }
  for (uint32_t page = pages.first; page < pages.end; ++page) {
    pages_[page].is_busy = false;
    if (pages_[page].is_asked) sem_post(&urgent_.news);
  }
}

Extent PagedFile::extent_of(Run run) const {
  return {run.first * page_bytes_, std::min(run.end * page_bytes_, size_) - run.first * page_bytes_};
}

bool PagedFile::is_sound(Run run, std::string_view content) const {
  if (content.size() != extent_of(run).size) return false;
  for (uint32_t page = run.first; page < run.end; ++page) {
    if (hash64(content.substr((page - run.first) * page_bytes_, page_bytes_)) != hashes_[page]) return false;
  }
  damage_watch_.note(extent_of(run).offset, content.size(), content);
  return true;
}

}  // namespace kestrel::map
