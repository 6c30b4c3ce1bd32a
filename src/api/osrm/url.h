// OSRM's URLs: /{service}/v1/{profile}/{coordinates}?{options}
#pragma once

#include <map>
#include <optional>
#include <stdexcept>
#include <string>
#include <vector>

#include "base/profile.h"
#include "kestrel/v1/kestrel.pb.h"
#include "net/http.h"

namespace kestrel::api::osrm {

// An error in OSRM's terms, such as "InvalidOptions". Thrown while a request is read or its reply written.
struct Refusal : std::runtime_error {
  Refusal(std::string_view code, const std::string& message) : std::runtime_error(message), code(code) {}
  std::string_view code;
};

// VROOM reads the coordinate's index from the end of the message.
inline Refusal unplaced(size_t index) {
  return {"NoSegment", fmt::format("Could not find a matching segment for coordinate {}", index)};
}

// A request's points and options. A service takes the options that it knows, and then calls refuse_the_rest().
class Url {
 public:
  // Also takes the options that every service has.
  explicit Url(const net::Request& request);

  const std::vector<v1::Point>& points() const { return points_; }
  const google::protobuf::RepeatedPtrField<std::string>& avoid() const { return avoid_; }
  Profile profile() const { return profile_; }
  bool skip_waypoints() const { return skip_waypoints_; }
  bool with_hints() const { return with_hints_; }

  std::optional<std::string> take(std::string_view name);
  // One of `choices`, of which the first is the default.
  std::string_view take_choice(std::string_view name, std::initializer_list<std::string_view> choices);
  bool take_flag(std::string_view name) { return take_choice(name, {"false", "true"}) == "true"; }
  std::optional<double> take_positive(std::string_view name);
  // Indexes of points. All of them by default.
  std::vector<size_t> take_indexes(std::string_view name);
  void refuse_the_rest() const;

 private:
  void read_path(std::string_view path);
  void read_options(std::string_view query);
  template <typename F>
  void take_for_each_point(std::string_view name, F apply);
  void take_point_options();
  void take_exclude();

  Profile profile_ = Profile::kCar;
  std::vector<v1::Point> points_;
  google::protobuf::RepeatedPtrField<std::string> avoid_;
  std::map<std::string, std::string, std::less<>> options_;
  bool skip_waypoints_ = false;
  bool with_hints_ = true;
};

}  // namespace kestrel::api::osrm
