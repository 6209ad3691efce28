// The record of a trial: what each client sent and got back, what really ran, and the faults, on one clock.
#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <iosfwd>
#include <map>
#include <optional>
#include <string>

#include "wick/loop.h"

namespace wick::verify {

// docs/internals/checker.md says what the fields of an event mean for each kind.
enum class Kind : uint8_t {
  put,
  remove,
  rename,
  lookup,
  list,
  move_directory,
  save,
  read,
  use,
  forge,
  revoke,
  call,
  execution,
  move,
  submit,
  attempt,
  result,
  output,
  fault,
  audit,
};

// How the note begins of a call that failed because another client took its name or replaced its file.
inline constexpr char kOvertaken[] = "another client came first";

// What a reading has seen in an empty file. No put has this value.
inline constexpr uint64_t kEmptyFile = UINT64_MAX - 1;

struct Event {
  static constexpr int64_t kUnended = INT64_MAX;

  Kind kind = Kind::fault;
  std::string client = {};
  std::string subject = {};
  std::string other = {};
  uint64_t value = 0;
  std::optional<uint64_t> condition = std::nullopt;
  bool last = false;    // Made after the faults, so it must succeed.
  int64_t timeout = 0;  // Of each of its client's calls, in nanoseconds.

  // An event whose client crashed keeps these as they are.
  std::optional<Code> error = Code::outcome_unknown;
  uint64_t seen = 0;
  uint64_t version = 0;
  std::string note = {};

  uint64_t id = 0;    // From 1, in order of beginning.
  int64_t began = 0;  // Nanoseconds into the trial. No two times are equal.
  int64_t ended = kUnended;

  bool ok() const { return !error; }
  bool unknown() const { return error == Code::outcome_unknown; }
  bool refused() const { return !ok() && !unknown(); }
  bool operator==(const Event&) const = default;
};

using Events = std::deque<Event>;

class History {
 public:
  using Action = std::function<Result<void>(Event&)>;

  explicit History(Loop& clock) : clock_(clock), start_(clock.now()) {}

  // Notes the time before and after `action`, which fills in what it got.
  const Event& record(Event event, const Action& action);
  // For what takes no time and cannot fail.
  void note(Event event);

  // For that client's events from now on.
  void set_timeout(const std::string& client, Duration timeout) { timeouts_[client] = timeout; }

  Events take() { return std::move(events_); }

 private:
  int64_t tick();

  Loop& clock_;
  Instant start_;
  int64_t last_tick_ = 0;
  std::map<std::string, Duration> timeouts_;
  Events events_;
};

// One line of JSON, without the fields that are empty.
std::string json_line(const Event& event);
// One line for a person.
std::string describe(const Event& event);

void write_events(std::ostream& out, const Events& events);
Result<Events> read_events(std::istream& in);

}  // namespace wick::verify
