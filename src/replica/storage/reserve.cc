#include "replica/storage/reserve.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>

namespace wick::replica {
namespace {

constexpr uint64_t kMostReserved = 256 << 20;
constexpr uint64_t kStep = 1 << 20;

}  // namespace

void Reserve::keep() {
  while (true) {
    // A failure leaves less in reserve, and the next turn tries again.
    std::ignore = top_up();
    loop_.sleep_for(1s);
  }
}

Result<DiskFile*> Reserve::file() {
  if (file_ == nullptr) file_ = WICK_TRY(disk_.open_file("replica/reserve"));
  return file_.get();
}

Result<void> Reserve::top_up() {
  while (true) {
    const Semaphore::Held alone = busy_.acquire();
    const DiskSpace space = WICK_TRY(disk_.space("replica"));
    const uint64_t wanted = std::min(kMostReserved, space.total / 16);
    DiskFile& zeros = *WICK_TRY(file());
    running_out_ = zeros.size() + space.free < wanted * 9 / 8;
    spare_bytes_ = space.free - std::min(space.free, 4 * wanted);
    // What was given back is not taken again until removals have made room.
    if (zeros.size() >= wanted || space.free > 16 * wanted || space.free < wanted) return {};
    const std::array piece{Bytes(std::string(std::min(kStep, wanted - zeros.size()), '\0'))};
    WICK_TRY(zeros.write(zeros.size(), piece, true));
  }
}

Result<bool> Reserve::release() {
  const Semaphore::Held alone = busy_.acquire();
  DiskFile& zeros = *WICK_TRY(file());
  if (zeros.size() == 0) return false;
  WICK_TRY(zeros.truncate(zeros.size() - std::min(zeros.size(), std::max(kStep, zeros.size() / 4))));
  ++loop_.counter("replica_reserve_released_total");
  return true;
}

void Reserve::wait_out(const Error& error) {
  running_out_ |= error.code == Code::no_space;
  if (error.code == Code::no_space && release().value_or(false)) return;
  last_error_ = error;
  failing_until_ = loop_.now() + 1s;
  if (loop_.now() >= next_complaint_) {
    spdlog::error("the replicas are waiting for the disk: {}", error.message);
    next_complaint_ = loop_.now() + 1min;
  }
  loop_.sleep_for(100ms);
}

}  // namespace wick::replica
