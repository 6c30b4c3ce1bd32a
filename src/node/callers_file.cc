#include "node/callers_file.h"

#include <spdlog/spdlog.h>
#include <toml++/toml.h>

#include <algorithm>
#include <condition_variable>
#include <fstream>
#include <set>
#include <sstream>

namespace kestrel::node {
namespace {

constexpr size_t kLongestCallerName = 64;
constexpr double kLeastShare = 0.001;
constexpr double kGreatestShare = 1'000'000;

// Gives nothing for a text with a word that could be a token.
std::string if_harmless(std::string_view before, std::string_view text) {
  std::istringstream words{std::string{text}};
  for (std::string word; words >> word;) {
    if (word.size() >= net::kShortestToken) return "";
  }
  return fmt::format("{}{}", before, text);
}

[[noreturn]] void refuse_line(const toml::source_region& where, std::string_view why) {
  fail(Code::kInvalidArgument, "line {}: {}", where.begin.line, why);
}

const toml::array& list_in(const toml::node& value, std::string_view remedy) {
  if (!value.is_array()) refuse_line(value.source(), remedy);
  return *value.as_array();
}

// It travels in a header, which loses spaces at its ends.
std::string caller_name_in(const toml::node& value) {
  std::string name = value.value_or(std::string{});
  const auto is_control = [](unsigned char letter) { return letter < ' ' || letter == 0x7F; };
  if (name.empty() || name.size() > kLongestCallerName || name.starts_with(' ') || name.ends_with(' ') ||
      std::ranges::any_of(name, is_control)) {
    refuse_line(value.source(),
                fmt::format("a name is one line of 1 to {} bytes, with no space at its ends", kLongestCallerName));
  }
  return name;
}

std::string caller_token_in(const toml::node& value) {
  std::string token = value.value_or(std::string{});
  if (token.size() < net::kShortestToken || std::ranges::any_of(token, [](unsigned char c) { return c <= ' '; })) {
    refuse_line(value.source(),
                fmt::format("a token is one word of at least {} characters; make one with `openssl rand -hex 32`",
                            net::kShortestToken));
  }
  return token;
}

std::vector<net::Access> classes_in(const toml::node& value) {
  constexpr std::string_view kRemedy = R"(`may` is a list of "query", "push" and "admin")";
  std::vector<net::Access> classes;
  for (const toml::node& item : list_in(value, kRemedy)) {
    const std::string word = item.value_or(std::string{});
    if (word != "query" && word != "push" && word != "admin") refuse_line(item.source(), kRemedy);
    classes.push_back(word == "query"  ? net::Access::kQuery
                      : word == "push" ? net::Access::kIngest
                                       : net::Access::kAdmin);
  }
  return classes;
}

// Reads the callers of one file, among which each name and each token may stand once.
class CallerReader {
 public:
  net::CallerSettings read(const toml::table& table) {
    net::CallerSettings caller{.may = {net::Access::kQuery}};
    for (const auto& [key, value] : table) take(key.str(), value, caller);
    if (caller.name.empty()) refuse_line(table.source(), "this caller has no `name`");
    if (!table.contains("tokens")) refuse_line(table.source(), "this caller has no `tokens`");
    return caller;
  }

 private:
  void take(std::string_view key, const toml::node& value, net::CallerSettings& caller) {
    if (key == "name") {
      caller.name = caller_name_in(value);
      if (!names_.insert(caller.name).second) refuse_line(value.source(), "an earlier caller has this name");
    } else if (key == "tokens") {
      for (const toml::node& item : list_in(value, R"(`tokens` is a list, such as ["TOKEN"])")) {
        if (!tokens_.insert(caller.tokens.emplace_back(caller_token_in(item))).second)
          refuse_line(item.source(), "this token is in the file twice");
      }
    } else if (key == "may") {
      caller.may = classes_in(value);
    } else if (key == "share") {
      caller.share = value.is_number() ? value.value_or(0.0) : 0;
      if (std::isnan(caller.share) || caller.share < kLeastShare || caller.share > kGreatestShare)
        refuse_line(value.source(), fmt::format("`share` is a number from {} to {}", kLeastShare, kGreatestShare));
    } else if (key == "max_in_flight") {
      caller.max_in_flight = value.value_exact<int64_t>().value_or(0);
      if (caller.max_in_flight < 1)
        refuse_line(value.source(), "`max_in_flight` is a whole number from 1; leave it out for no limit");
    } else {
      refuse_line(value.source(),
                  "a caller has only name, tokens, may, share and max_in_flight" + if_harmless(", not ", key));
    }
  }

  std::set<std::string> names_;
  std::set<std::string> tokens_;
};

bool is_same_reading(const Result<std::string>& one, const Result<std::string>& other) {
  return one && other ? *one == *other : !one && !other;
}

}  // namespace

Result<std::vector<net::CallerSettings>> parse_callers(std::string_view text) try {
  constexpr std::string_view kRemedy = "begin each caller with the line [[caller]]";
  const toml::table file = toml::parse(text);
  // An empty file is more likely a mishap than a wish to lock every caller out.
  if (file.empty()) return error(Code::kInvalidArgument, "it names no caller; {}, or write `caller = []`", kRemedy);
  std::vector<net::CallerSettings> callers;
  CallerReader reader;
  for (const auto& [key, value] : file) {
    if (key.str() != "caller") refuse_line(value.source(), kRemedy);
    for (const toml::node& caller : list_in(value, kRemedy)) {
      if (!caller.is_table()) refuse_line(caller.source(), kRemedy);
      callers.push_back(reader.read(*caller.as_table()));
    }
  }
  return callers;
} catch (const toml::parse_error& problem) {
  return error(Code::kInvalidArgument, "line {}: this is not valid TOML{}", problem.source().begin.line,
               if_harmless(". ", problem.description()));
} catch (const Failure& failure) {
  return error(failure.code(), "{}", failure.what());
}

CallersFile::CallersFile(std::filesystem::path path) : path_(std::move(path)) {
  const Result<std::string> text = read();
  if (const Result<> applied = apply(text); !applied) fail(applied.error().code, "{}", applied.error().message);
  thread_ = std::jthread{[this, text](const std::stop_token& stop) { follow(stop, text); }};
}

std::string CallersFile::problem() const {
  const std::lock_guard lock{mutex_};
  return problem_;
}

Result<std::string> CallersFile::read() const {
  std::ifstream stream{path_};
  if (!stream) return error(Code::kInvalidArgument, "it cannot be read");
  std::ostringstream text;
  text << stream.rdbuf();
  return std::move(text).str();
}

Result<> CallersFile::apply(const Result<std::string>& text) {
  const Result<std::vector<net::CallerSettings>> settings = text.and_then(parse_callers);
  if (!settings)
    return error(Code::kInvalidArgument, "the callers file {} is broken: {}", path_.string(), settings.error().message);
  callers_->set(*settings);
  return {};
}

// A text counts once two looks have found it, as a file that is half written could be valid and yet lack callers.
void CallersFile::follow(const std::stop_token& stop, Result<std::string> judged) {
  std::mutex sleep_mutex;
  std::unique_lock sleep_lock{sleep_mutex};
  std::condition_variable_any never;
  Result<std::string> last_seen = judged;
  while (!never.wait_for(sleep_lock, stop, kLookPeriod, [&stop] { return stop.stop_requested(); })) {
    const Result<std::string> text = read();
    if (!is_same_reading(std::exchange(last_seen, text), text) || is_same_reading(judged, text)) continue;
    judged = text;
    const Result<> applied = apply(text);
    const std::string problem = applied ? "" : applied.error().message + ". The node keeps the callers that it had";
    applied ? spdlog::info("the changed callers file {} is in force", path_.string()) : spdlog::error("{}", problem);
    const std::lock_guard lock{mutex_};
    problem_ = problem;
  }
}

}  // namespace kestrel::node
