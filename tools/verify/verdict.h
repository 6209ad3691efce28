// Judges a record against the five promises. It needs nothing but the record.
#pragma once

#include <array>
#include <string>
#include <string_view>
#include <vector>

#include "tools/verify/history.h"

namespace wick::verify {

enum Promise : uint8_t { kCalls, kFiles, kNames, kCapabilities, kMoves, kPromises };

inline constexpr std::array<std::string_view, kPromises> kPromiseTitles = {
    "A call never executes twice", "A saved file never changes", "A name change is atomic, and seen by all",
    "A capability gives only its rights", "A service that moves is reached within 5 s"};

inline constexpr Duration kTimeToReach = 5s;

// Subjects of the events that the rules look for.
inline constexpr char kServing[] = "the cluster serves again";
inline constexpr char kRested[] = "all damage has had time to be mended";
inline constexpr char kServiceMove[] = "move of a service";
// The value of a result whose job was neither killed nor given a time limit.
inline constexpr uint64_t kShouldSucceed = 1;

struct Violation {
  std::string what;
  std::vector<Event> proof;  // In order of beginning.
};

struct Finding {
  uint64_t checked = 0;
  uint64_t violation_count = 0;
  std::vector<Violation> violations;  // The first few.
};

class Verdict {
 public:
  const Finding& operator[](size_t promise) const { return findings_.at(promise); }
  bool kept() const;
  std::string text() const;

  void count(Promise promise) { ++findings_.at(promise).checked; }
  // Null events are left out.
  void violate(Promise promise, std::string what, std::vector<const Event*> proof);

 private:
  std::array<Finding, kPromises> findings_;
};

Verdict judge(const Events& events);

// The parts of `judge` for names, and for calls and jobs that failed.
void judge_names(const Events& events, Verdict& verdict);
void judge_failures(const Events& events, Verdict& verdict);

// The errors that a call may give if a fault has taken what it needs.
bool is_excusable(const Event& event);

}  // namespace wick::verify
