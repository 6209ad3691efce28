// Lets a rename catch a name that is changed all the time.
//
// A rename reads its source, and fails if that has changed by the time it is carried out. When it has failed
// so, the source's leader keeps other changes of the name back for a moment. Nothing's safety rests on this.
#pragma once

#include <map>
#include <string>

#include "wick/threads.h"

namespace wick::directory {

class Courtesies {
 public:
  explicit Courtesies(Loop& loop) : loop_(loop), one_ended_(loop) {}

  void begin(uint64_t directory, const std::string& name) {
    std::erase_if(ends_, [&](const auto& each) { return each.second <= loop_.now(); });
    if (ends_.size() < kMost) ends_[{directory, name}] = loop_.now() + kLongest;
  }

  void end(uint64_t directory, const std::string& name) {
    if (!ends_.empty() && ends_.erase({directory, name}) != 0) one_ended_.notify_all();
  }

  void wait_for(uint64_t directory, const std::string& name) {
    if (ends_.empty()) return;
    const std::pair key(directory, name);
    const auto found = ends_.find(key);
    if (found != ends_.end()) one_ended_.wait_for([&] { return !ends_.contains(key); }, found->second);
  }

 private:
  static constexpr Duration kLongest = 500ms;
  static constexpr size_t kMost = 256;

  Loop& loop_;
  std::map<std::pair<uint64_t, std::string>, Instant> ends_;
  Signal one_ended_;
};

}  // namespace wick::directory
