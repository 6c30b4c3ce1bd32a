#include "node/callers_file.h"

#include <gmock/gmock.h>

namespace kestrel::node {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

const std::string kStart = "[[caller]]\nname = 'dispatch'\ntokens = ['a-secret-token-0123']\n";

TEST(CallersFile, TakesEverySettingAndAFileFromWindows) {
  const auto callers = parse_callers(
      "\xEF\xBB\xBF[[caller]]\r\nname = 'Zürich desk'\r\ntokens = ['the-old-token-0123', 'the-new-token-0123']\r\n"
      "may = ['push', 'admin']\r\nshare = 4\r\nmax_in_flight = 64  # On each node.\r\n" +
      kStart);
  ASSERT_TRUE(callers) << callers.error().message;
  const net::CallerSettings& full = callers->at(0);
  EXPECT_EQ(full.name, "Zürich desk");
  EXPECT_THAT(full.tokens, ElementsAre("the-old-token-0123", "the-new-token-0123"));
  EXPECT_THAT(full.may, ElementsAre(net::Access::kIngest, net::Access::kAdmin));
  EXPECT_EQ(full.share, 4);
  EXPECT_EQ(full.max_in_flight, 64);
  const net::CallerSettings& plain = callers->at(1);
  EXPECT_THAT(plain.may, ElementsAre(net::Access::kQuery));
  EXPECT_EQ(plain.share, 1);
  EXPECT_EQ(plain.max_in_flight, 0);
  EXPECT_TRUE(parse_callers("caller = []").value().empty());
}

TEST(CallersFile, AnErrorGivesTheLineAndNeverAToken) {
  const std::vector<std::pair<std::string, std::string>> cases{
      {"# Nothing yet.", "names no caller"},
      {"[caller]\nname = 'x'", "line 1: begin each caller"},
      {"[[callers]]\nname = 'x'", "line 1: begin each caller"},
      {"[[caller]]\nname = 'x'", "no `tokens`"},
      {"[[caller]]\ntokens = []", "no `name`"},
      {"[[caller]]\nname = \"two\\nlines\"", "line 2: a name"},
      {"[[caller]]\ntokens = 'a-secret-token-0123'", "line 2: `tokens` is a list"},
      {"[[caller]]\ntokens = ['secret']", "at least 16"},
      {"[[caller]]\ntokens = [a-secret-token-0123]", "line 2: this is not valid TOML"},
      {kStart + kStart, "line 5: an earlier caller"},
      {kStart + "[[caller]]\nname = 'x'\ntokens = ['a-secret-token-0123']", "line 6: this token is in the file twice"},
      {kStart + "may = ['a-secret-token-0123']", "line 4: `may`"},
      {kStart + "share = 0", "line 4: `share`"},
      {kStart + "share = nan", "line 4: `share`"},
      {kStart + "share = true", "line 4: `share`"},
      {kStart + "max_in_flight = 0", "line 4: `max_in_flight`"},
      {kStart + "shares = 2", "not shares"},
      {kStart + "a-secret-token-0123 = 1", "line 4: a caller has only"},
      {kStart + "a-secret-token-0123 = 1\na-secret-token-0123 = 1", "line 5: this is not valid TOML"},
  };
  for (const auto& [text, expected] : cases) {
    const auto callers = parse_callers(text);
    ASSERT_FALSE(callers) << text;
    EXPECT_THAT(callers.error().message, HasSubstr(expected)) << text;
    EXPECT_THAT(callers.error().message, testing::Not(HasSubstr("secret"))) << text;
  }
}

}  // namespace
}  // namespace kestrel::node
