#include "platform/bad_sectors.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <system_error>
#include <utility>

namespace wick {
namespace {

// Failures are counted, not timed, so that time in which the process was paused does not count.
constexpr int kFailuresOfABadSector = 10;
constexpr Duration kRetryEvery = 1s;

}  // namespace

// RocksDB keeps only the text of an error, and calls some of these corruption.
bool is_disk_failure(std::string_view message) {
  return std::ranges::any_of(std::array{EIO, EBADMSG, EUCLEAN}, [&](int number) {
    return message.contains(std::generic_category().message(number));
  });
}

Result<void> outlast_failure(Loop& loop, Disk& disk, const Consent& consent,
                             const std::function<Result<void>()>& attempt) {
  int failures = 0;
  for (std::string last;;) {
    const Result<void> result = attempt();
    if (result || !is_disk_failure(result.error().message)) return result;
    if (last.empty()) spdlog::error("waiting for the disk: {}", result.error().message);
    // A disk that fails calls at random can fail every long attempt and pass the short test.
    if (std::exchange(last, result.error().message) != result.error().message) failures = 0;
    failures = disk.self_test() ? failures + 1 : 0;
    if (failures > kFailuresOfABadSector && consent(result.error()))
      return fail(Code::corrupt, result.error().message);
    loop.sleep_for(kRetryEvery);
  }
}

Error await_bad_sector(Loop& loop, Disk& disk, Store& store, const Consent& consent) {
  while (true) {
    loop.sleep_for(kRetryEvery);
    const Result<void> read = outlast_failure(loop, disk, consent, [&] { return store.reread(); });
    if (!read && read.error().code == Code::corrupt) return read.error();
  }
}

}  // namespace wick
