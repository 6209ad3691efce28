#include "mount/prefetch/sequence_follower.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <utility>

namespace wick::mount {
namespace {

constexpr const char* kDigits = "0123456789";
constexpr size_t kLongestNumber = 9;
constexpr size_t kMostSequences = 1024;
constexpr int64_t kMostFilesAhead = 64;
constexpr uint64_t kMostBytesAhead = 64 << 20;

}  // namespace

std::vector<std::string> SequenceFollower::after(const std::string& path, uint64_t size) {
  // The number is the name's last, leaving aside an extension such as `.jp2`.
  const size_t name = path.rfind('/') + 1;
  const size_t dot = path.rfind('.');
  const bool has_extension =
      dot != std::string::npos && dot > name && path.find_first_not_of(kDigits, dot + 1) != std::string::npos;
  const size_t end = path.find_last_of(kDigits, has_extension ? dot : std::string::npos) + 1;
  if (end <= name) return {};
  const size_t begin = path.find_last_not_of(kDigits, end - 1) + 1;
  if (end - begin > kLongestNumber) return {};
  int64_t number = 0;
  std::from_chars(&path[begin], &path[end], number);

  if (sequences_.size() == kMostSequences) sequences_.clear();
  Sequence& sequence = sequences_[path.substr(0, begin) + '\0' + path.substr(end)];
  const int64_t step = number - std::exchange(sequence.last, number);
  const bool is_first = sequence.opened == 0;
  if (is_first || step != sequence.step)
    sequence = {.last = number, .step = is_first ? 0 : step, .opened = 1};
  ++sequence.opened;
  sequence.ahead = std::max<int64_t>(sequence.ahead - 1, 0);
  // Any two numbers differ by some step, so a step other than one must be seen twice.
  if (sequence.step == 0 || (sequence.step != 1 && sequence.opened == 2)) return {};

  const auto fitting = static_cast<int64_t>(kMostBytesAhead / std::max<uint64_t>(size, 1));
  const int64_t window = std::min({2 * sequence.opened, kMostFilesAhead, std::max<int64_t>(fitting, 1)});
  std::vector<std::string> paths;
  while (sequence.ahead < window) {
    const int64_t next = number + ++sequence.ahead * sequence.step;
    if (next >= 0)
      paths.push_back(fmt::format("{}{:0{}}{}", path.substr(0, begin), next, end - begin, path.substr(end)));
  }
  return paths;
}

}  // namespace wick::mount
