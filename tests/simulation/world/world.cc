#include "simulation/world/world.h"

#include <spdlog/details/null_mutex.h>
#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>

#include <cstdlib>
#include <numeric>

namespace kestrel::simulation {
namespace {

class SimulatedTimeSink final : public spdlog::sinks::base_sink<spdlog::details::null_mutex> {
 public:
  explicit SimulatedTimeSink(const World& world) : world_(world) {}

 private:
  void sink_it_(const spdlog::details::log_msg& message) override {
    fmt::print(stderr, "{:9.3f} {}\n", to_seconds(world_.now().time_since_epoch()), message.payload);
  }
  void flush_() override {}

  const World& world_;
};

}  // namespace

Machine& World::add_machine(const std::string& url, Machine::Boot boot) {
  KESTREL_CHECK(!machines_.contains(url));
  Machine& machine = *(machines_[url] = std::make_unique<Machine>(*this, url, std::move(boot)));
  machine.start();
  return machine;
}

Machine* World::machine_at(std::string_view url) const {
  const auto found = machines_.find(url);
  return found == machines_.end() ? nullptr : found->second.get();
}

void World::after(Duration delay, Callback<void()> event) {
  events_.emplace(now_ + std::max(delay, Duration{}), std::move(event));
}

void World::run_for(Duration duration) {
  const Instant end = now_ + duration;
  while (!events_.empty() && events_.begin()->first <= end) {
    const auto event = events_.extract(events_.begin());
    now_ = event.key();
    note(now_.time_since_epoch().count());
    event.mapped()();
  }
  now_ = end;
}

bool World::run_until(const std::function<bool()>& condition, Duration patience) {
  for (const Instant deadline = now_ + patience; !condition(); run_for(10ms)) {
    if (now_ >= deadline) return false;
  }
  return true;
}

void World::shut_down() {
  for (const auto& [url, machine] : machines_) machine->cut_power();
  while (!events_.empty()) events_.extract(events_.begin());  // Dropping an event may add another.
}

SimulatedLog::SimulatedLog(const World& world)
    : restore_([before = spdlog::default_logger()] { spdlog::set_default_logger(before); }) {
  const auto logger = std::make_shared<spdlog::logger>("simulation", std::make_shared<SimulatedTimeSink>(world));
  logger->set_level(std::getenv("KESTREL_SIMULATION_LOG") ? spdlog::level::debug : spdlog::level::off);
  spdlog::set_default_logger(logger);
}

SimulatedLog::~SimulatedLog() { restore_(); }

std::vector<uint64_t> seeds(uint64_t quick_count) {
  uint64_t first = 1;
  uint64_t last = quick_count;
  if (const char* chosen = std::getenv("KESTREL_SEEDS")) {
    char* rest = nullptr;
    first = std::strtoull(chosen, &rest, 10);
    last = *rest == '-' ? std::strtoull(rest + 1, nullptr, 10) : first;
  }
  KESTREL_CHECK(first <= last);
  std::vector<uint64_t> all(last - first + 1);
  std::iota(all.begin(), all.end(), first);
  return all;
}

}  // namespace kestrel::simulation
