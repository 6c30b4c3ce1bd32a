#include "map/hours/common_holidays.h"

#include <array>

namespace kestrel::map {
namespace {

namespace chrono = std::chrono;

// As mmdd, or if below 100, in days after Easter.
constexpr std::array<int, CommonHolidays{}.size()> kDays{101,  106, 501, 815, 1101, 1208, 1225,
                                                         1226, -2,  0,   1,   39,   50,   60};

// The Western one, by the Gregorian computus.
chrono::sys_days easter(chrono::year year) {
  const int golden = int{year} % 19;
  const int century = int{year} / 100;
  const int epact = (century - century / 4 - (8 * century + 13) / 25 + 19 * golden + 15) % 30;
  const int to_full_moon = epact - (epact == 29 || (epact == 28 && golden > 10) ? 1 : 0);
  const chrono::sys_days after_full_moon = chrono::sys_days{year / 3 / 22} + chrono::days{to_full_moon};
  return after_full_moon + (chrono::Sunday - chrono::weekday{after_full_moon});
}

}  // namespace

IsHoliday is_common_holiday(CommonHolidays sure, chrono::sys_days day) {
  const chrono::year_month_day civil{day};
  const auto of_year = static_cast<int>(unsigned{civil.month()} * 100 + unsigned{civil.day()});
  const auto after_easter = (day - easter(civil.year())).count();
  CommonHolidays today;
  for (size_t i = 0; i < kDays.size(); ++i) today[i] = kDays[i] == (kDays[i] < 100 ? after_easter : of_year);
  return (today & sure).any() ? IsHoliday::kYes : today.any() ? IsHoliday::kMaybe : IsHoliday::kNo;
}

}  // namespace kestrel::map
