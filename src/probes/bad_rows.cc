#include "probes/bad_rows.h"

#include <fmt/format.h>

#include "base/text.h"

namespace kestrel::probes {
namespace {

constexpr uint64_t kNamedSingly = 20;

// A cause without the numbers and quoted values that differ from row to row.
std::string kind_of(std::string_view cause) {
  std::string kind;
  bool is_quoted = false;
  for (const char letter : cause) {
    is_quoted ^= letter == '"';
    if (!is_quoted && letter >= 'A') kind += letter;
  }
  return kind;
}

}  // namespace

void BadRows::add(std::string_view message) {
  const std::string_view head = message.substr(0, message.find(": "));
  const std::string_view place = head.substr(0, head.rfind(' '));
  const std::optional<uint64_t> number = parse_number<uint64_t>(trimmed(head.substr(place.size())));
  std::string kind = kind_of(message.substr(head.size()));
  const std::lock_guard lock{mutex_};
  if (++count_ > kNamedSingly && number == run_.end && place == run_.place && kind == run_.kind) {
    ++run_.end;
    return;
  }
  name_run();
  print_(message);
  run_ = number ? Run{std::string{place}, std::move(kind), *number + 1, *number + 1} : Run{};
}

void BadRows::name_run() {
  if (run_.first == run_.end) return;
  const std::string rows =
      run_.first + 1 == run_.end ? fmt::format(" {}", run_.first) : fmt::format("s {} to {}", run_.first, run_.end - 1);
  print_(fmt::format("{}{}: as at {}", run_.place, rows, run_.first - 1));
  run_.first = run_.end;
}

void BadRows::flush() {
  const std::lock_guard lock{mutex_};
  name_run();
}

uint64_t BadRows::count() const {
  const std::lock_guard lock{mutex_};
  return count_;
}

}  // namespace kestrel::probes
