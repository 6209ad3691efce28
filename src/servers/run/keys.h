// The run group's keys: a letter, then numbers, big-endian. The values are in records.proto.
#pragma once

#include <cstdint>
#include <string>

#include "platform/encoding.h"

namespace wick::run {

enum class Table : char {
  head = 'h',          // -> Head
  part = 'w',          // number -> a partial Command
  last_job = 'n',      // -> the highest job id so far
  lead = 'e',          // -> how many reigns the epochs are ahead
  held_in = 'b',       // -> the last era for which the unfinished jobs were paused
  lost_in = 'k',       // -> the last era for which the running attempts were given up
  unfinished = 'q',    // job -> Job
  finished = 'j',      // job -> Job
  child = 'c',         // job, a job that depends on it -> nothing
  descriptor = 'd',    // job -> Descriptor
  environment = 'i',   // base -> a Descriptor with only an environment; base, job -> nothing
  tasks = 't',         // job, page -> TaskPage
  attempt = 'a',       // job, task, number -> Attempt
  logs = 'l',          // job, epoch -> an Attempt with only its logs' files
  piece = 'o',         // job, epoch, bytes printed so far -> an Attempt with only a piece of its logs
  spent_pieces = 'x',  // job, epoch -> nothing: that attempt's pieces are no longer needed
  placement = 'r',     // epoch -> Placement
  processor = 'p',     // id -> Processor
  limit = 'm',         // its name, as text -> LimitSetting
  share = 's',         // its show, as text -> ShareSetting
  usage = 'y',         // hour, reign, a count -> Usage
  withheld = 'g',      // processor, epoch -> Withheld
  wrangler = 'v',      // account -> nothing
  listing = 'u',       // account or kEveryone, the complement of the job -> nothing
  failure = 'z',       // account or kEveryone, the complement of the log time of its end, job -> nothing
  expiry = 'f',        // log time of its end or 0 if destroyed, job -> nothing
};

inline constexpr uint64_t kEveryone = 0;

template <typename... Numbers>
std::string key(Table table, Numbers... numbers) {
  std::string bytes(1, static_cast<char>(table));
  (append_big_endian(bytes, static_cast<uint64_t>(numbers)), ...);
  return bytes;
}

inline uint64_t first_number(std::string_view key) { return get_big_endian<uint64_t>(key.substr(1).data()); }

inline uint64_t last_number(std::string_view key) {
  return get_big_endian<uint64_t>(key.substr(key.size() - sizeof(uint64_t)).data());
}

}  // namespace wick::run
