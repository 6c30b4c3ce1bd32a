#include "tools/sim/placer.h"

#include <thread>

#include "client/methods.h"
#include "net/loop.h"
#include "tools/sim/points.h"

namespace kestrel::sim {
namespace {

constexpr Duration kLongestGathering = 100ms;

}  // namespace

Placer::Placer(Roster& roster, std::unique_ptr<Service> service) : roster_(roster), service_(std::move(service)) {
  service_->count_in(meter_);
  meter_.start();
}

void Placer::add(std::span<const Fix> fixes, const Places& places) {
  std::vector<const Metro*> cities(fixes.size());
  std::ranges::transform(fixes, cities.begin(),
                         [&](const Fix& fix) { return &places.metro_at(fix.upload.reading.place); });
  const std::lock_guard lock{mutex_};
  const Instant now = BootClock::now();
  for (size_t i = 0; i < fixes.size(); ++i) {
    Parcel& parcel = waiting_[cities[i]];
    if (parcel.fixes.empty()) parcel = {&places, now + kLongestGathering};
    parcel.fixes.push_back(fixes[i]);
    if (parcel.fixes.size() == client::kMostQuickPlacings) hand_over(std::exchange(parcel, {}));
  }
  for (auto& [city, parcel] : waiting_) {
    if (!parcel.fixes.empty() && parcel.due <= now) hand_over(std::exchange(parcel, {}));
  }
}

// The call is timed from here.
void Placer::hand_over(Parcel parcel) {
  parcel.due = BootClock::now();
  const unsigned thread = next_thread_++ % service_->threads();
  ++unanswered_;
  service_->loop(thread).post(
      [this, thread, parcel = std::move(parcel)]() mutable { send(thread, std::move(parcel)); });
}

void Placer::send(unsigned thread, Parcel parcel) {
  meter_.lateness().add(BootClock::now() - parcel.due);
  auto request = request_for<v1::PlaceRequest>(parcel.places->map().profile());
  std::erase_if(parcel.fixes, [&](const Fix& fix) { return !roster_.is_news(fix.number, fix.upload); });
  if (parcel.fixes.empty()) {
    --unanswered_;
    return;
  }
  for (const Fix& fix : parcel.fixes) {
    v1::Point& point = *request.add_points();
    write_reading(fix.upload.reading, point);
    point.set_previous_hint(roster_.latest_hint(fix.number, fix.upload.driver));
  }
  service_->place(thread, std::move(request), [this, parcel = std::move(parcel)](const auto& reply) {
    take_reply(parcel, reply);
    --unanswered_;
  });
}

void Placer::take_reply(const Parcel& parcel, const Result<v1::PlaceResponse>& reply) {
  const bool is_whole = reply && reply->placements_size() == std::ssize(parcel.fixes);
  if (is_whole) {
    gauge_.add(BootClock::now() - parcel.due);
    meter_.count_items(parcel.fixes.size());
    ignored_hints_ += reply->ignored_hints_size();
  } else {
    gauge_.add_failure(reply ? Error{Code::kInternal, "a reply lacks placements"} : reply.error());
  }
  for (int i = 0; const Fix& fix : parcel.fixes) {
    const std::string_view hint = is_whole ? std::string_view{reply->placements(i++).hint()} : std::string_view{};
    roster_.take(fix.number, fix.upload, *parcel.places, hint);
  }
}

// Bounded, as every call has a deadline.
void Placer::wait_for_replies() const {
  while (unanswered_ > 0) std::this_thread::sleep_for(1ms);
}

}  // namespace kestrel::sim
