// Taking text apart. Every view that is returned borrows the text.
#pragma once

#include <charconv>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace kestrel {

// Without the spaces, tabs and no-break spaces at either end.
std::string_view trimmed(std::string_view text);

// Only the letters and digits, in lower case: "Driver ID", "driverId" and "driver_id" are one name.
std::string simplified(std::string_view name);

// Always one part more than there are separators, so a part may be empty.
std::vector<std::string_view> split(std::string_view text, char separator);

// Nothing unless all of the text is one decimal number that fits T, with no spaces and no '+'. For a floating-point T,
// "nan" and "inf" are numbers.
template <typename T>
std::optional<T> parse_number(std::string_view text) {
  T number{};
  const auto [end, problem] = std::from_chars(text.data(), text.data() + text.size(), number);
  if (problem != std::errc{} || end != text.data() + text.size()) return std::nullopt;
  return number;
}

// Numbers with commas between, and maybe spaces around them. Empty if any is not a number.
template <typename T>
std::vector<T> parse_numbers(std::string_view text) {
  std::vector<T> numbers;
  for (const std::string_view part : split(text, ',')) {
    const std::optional<T> number = parse_number<T>(trimmed(part));
    if (!number) return {};
    numbers.push_back(*number);
  }
  return numbers;
}

}  // namespace kestrel
