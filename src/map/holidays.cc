#include "map/holidays.h"

#include <array>

namespace kestrel::map {
namespace {

namespace chrono = std::chrono;

struct Holiday {
  // As mmdd, or if it is below 100, in days after Easter.
  int day;
  std::string_view countries;
};

// The countries are those where the Python package `holidays` 0.93 (MIT licence, by the Vacanza Team and contributors)
// has the day in every subdivision, in each year from 2026 to 2033.
constexpr std::array<Holiday, Holidays{}.size()> kHolidays{{
    // New Year's Day
    {101,
     "AD AE AG AI AL AM AO AQ AR AS AT AU AW AX AZ BA BB BE BF BG BH BI BJ BL BM BN BO BQ BR BS BW BY BZ CA CC CD "
     "CF CG CH CI CK CL CM CN CO CR CU CV CW CX CY CZ DE DJ DK DM DO DZ EC EE ER ES FI FJ FK FM FO FR GA GB GD GE "
     "GF GG GH GI GL GM GN GP GQ GR GS GT GU GW GY HK HN HR HT HU ID IE IM IQ IS IT JE JM JO JP KE KG KH KI KM KN "
     "KP KR KW KY KZ LA LB LC LI LR LS LT LU LV MA MC MD ME MF MG MH MK ML MM MN MO MP MQ MR MS MT MU MV MW MX MZ "
     "NA NC NE NF NG NI NL NO NR NU NZ PA PE PF PG PH PL PM PN PR PS PT PW PY RE RO RS RU RW SB SC SD SE SG SI SJ "
     "SK SL SM SN SO SR SS ST SV SX SY SZ TC TD TF TG TH TJ TK TL TM TN TO TR TT TV TW TZ UG UM US UY UZ VA VC VE "
     "VG VI VN VU WF WS XK YT ZA ZM ZW "},
    // Epiphany
    {106, "AD AM AT AX CO CY DO ES FI GR HR IQ IT KG LB LI PL PR RO RU SE SK SM VA VI "},
    // Labour Day
    {501,
     "AD AI AL AM AO AR AT AW AX BA BB BD BE BF BG BH BI BJ BL BO BQ BR BW BY BZ CD CF CG CI CL CM CN CO CR CU CV "
     "CW CY CZ DE DJ DO DZ EC EE EG ER ES ET FI FR GA GD GF GH GI GM GN GP GQ GR GT GW GY HK HN HR HT HU ID IQ IS "
     "IT JO KE KG KH KM KP KZ LA LB LC LI LS LT LU LV LY MA MC MD ME MF MG MH MK ML MM MO MQ MR MT MU MV MW MX MY "
     "MZ NA NC NE NG NI NO NP PA PE PF PH PK PL PM PS PT PY RE RO RS RU RW SC SE SG SI SJ SK SL SM SN SO SR SS ST "
     "SV SX SY SZ TD TF TG TH TL TN TR TW TZ UG UY VA VC VE VN VU WF XK YE YT ZA ZM ZW "},
    // Assumption
    {815,
     "AD AT BD BE BF BI BJ BL CF CG CI CL CM CO CR CV CY ES FR GA GF GM GN GP GQ GR GT HR HT IN IT KP KR LB LI LT "
     "LU MC MF MG MQ MT NC PF PL PM PT PY RE RO RW SC SI SM SN TF TG VA VU WF YT "},
    // All Saints' Day
    {1101,
     "AD AG AT BE BF BI BJ BL BT CF CG CI CL CO CV DZ ES FR GA GF GP GT HR HT HU IT LI LT LU MC MF MG MQ NC PE PF "
     "PH PL PM PT RE SC SI SK SM SN TD TF TG TL VA VI WF YT "},
    // Immaculate Conception
    {1208, "AD AL AR AT CL CO ES GQ GU IT LI MC MK MP MT NI PA PE PH PT PY SC SM TL UZ VA "},
    // Christmas Day
    {1225,
     "AD AG AI AL AO AQ AR AS AT AU AW AX BA BB BE BF BG BI BJ BL BM BN BO BQ BR BS BW BY BZ CA CC CD CF CG CH CI "
     "CK CL CM CO CR CU CV CW CX CY CZ DE DJ DK DM DO EC EE ES FI FJ FK FM FO FR GA GB GD GF GG GH GI GL GM GN GP "
     "GQ GR GS GT GU GW GY HK HN HR HT HU ID IE IM IN IS IT JE JM JO KE KI KM KN KR KY LB LC LI LR LS LT LU LV MC "
     "MD MF MG MH ML MM MP MQ MS MT MU MW MX MY MZ NA NC NE NF NG NI NL NO NP NR NU NZ PA PE PF PG PH PK PL PM PN "
     "PR PS PT PW PY RE RO RW SB SC SD SE SG SH SI SJ SK SL SM SN SR SS ST SV SX SY SZ TC TD TF TG TK TL TO TT TV "
     "TW TZ UG UM US UY VA VC VE VG VI VU WF WS XK YT ZA ZM ZW "},
    // 26 December
    {1226,
     "AD AG AI AT AU AW AX BB BG BM BQ BS BW BZ CC CK CW CX CY CZ DE DK DM EE FI FJ FK FO GB GD GG GH GI GL GM GR "
     "GS GY HK HR HU IE IM IS IT JE JM KE KI KN KY LC LI LS LT LU LV MS MW NA NF NG NL NO NR NU NZ PG PL PN RO RW "
     "SB SE SH SI SJ SK SL SM SR SS SX SY SZ TC TK TO TT TV TZ UG VA VC VG VI VU WS ZA ZW "},
    // Good Friday
    {-2,
     "AD AG AI AO AR AU AW AX BB BM BO BQ BR BS BW BZ CA CC CK CL CM CO CR CU CV CW CX CZ DE DK DM DO EC EE ES FI "
     "FJ FK FO GB GD GG GH GI GL GM GP GQ GS GT GU GY HN HT HU ID IM IN IS JE JM KE KI KN KY LB LC LS LV MH MP MQ "
     "MS MT MW NA NF NG NI NL NO NR NU NZ PA PE PF PG PH PN PR PT PY RW SB SC SE SG SH SJ SK SL SR SS SV SX SZ TC "
     "TK TL TO TT TV TZ UG VA VC VE VG VI VU WS ZA ZM ZW "},
    // Easter Sunday
    {0,
     "AI AL AX BE BQ BY CV CW DK EE FI FO GA GL GW HR HT HU ID IS IT LI LT LV MG NL NO PE PG PL PS PT PY SE SI SJ "
     "SM SS SX SY VA XK "},
    // Easter Monday
    {1,
     "AD AG AI AT AU AW AX BA BB BE BF BJ BL BQ BS BW BZ CC CF CG CI CK CW CZ DE DK DM FI FJ FO FR GA GD GF GG GH "
     "GI GL GM GN GP GY HK HR HU IE IM IS IT JE JM KE KI KN KY LC LI LS LT LU LV MC MF MG ML MQ MS MW NA NC NE NF "
     "NG NL NO NR NU NZ PF PG PL PM PN RE RW SB SC SE SH SI SJ SK SL SM SN SR SS SX SZ TC TD TF TG TK TO TT TV TZ "
     "UG VA VC VG VI VU WF WS YT ZA ZM ZW "},
    // Ascension Day
    {39,
     "AT AW AX BE BF BI BJ BL BQ BW CF CG CH CI CM CO CW DE DK FI FO FR GA GF GL GP ID IS LI LS LU MC MF MG MQ NA "
     "NC NL NO PF PM RE SE SJ SN SX SZ TF TG VA VU WF YT "},
    // Whit Monday
    {50,
     "AD AG AI AT BB BE BJ BL BS CF CG CI DE DK DM FO FR GA GD GF GL GP HU IS KN LC LI LU MC MF MG MQ MS NC NL NO "
     "PF PM RE SB SJ SN TF TG VC VG WF YT "},
    // Corpus Christi
    {60, "AT BO CO DO GD GQ HR HT LC LI MC PL PT SC SM TL TT VA "},
}};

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

bool is_among(Holidays holidays, chrono::sys_days day) {
  const chrono::year_month_day civil{day};
  const auto of_year = static_cast<int>(unsigned{civil.month()} * 100 + unsigned{civil.day()});
  const auto after_easter = (day - easter(civil.year())).count();
  for (size_t i = 0; i < kHolidays.size(); ++i) {
    if (holidays[i] && kHolidays[i].day == (kHolidays[i].day < 100 ? after_easter : of_year)) return true;
  }
  return false;
}

Holidays holidays_of(std::string_view country) {
  Holidays kept;
  for (size_t i = 0; i < kHolidays.size(); ++i) {
    kept[i] = country.size() == 2 && kHolidays[i].countries.find(country) != std::string_view::npos;
  }
  return kept;
}

}  // namespace kestrel::map
