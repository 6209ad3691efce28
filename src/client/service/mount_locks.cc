#include "client/service/mount_locks.h"

#include <array>
#include <span>

#include "client/claims/lock_watch.h"
#include "protocol/instance_news.h"

namespace wick {
namespace {

// Between calls, the pipes are read only so that they do not fill.
constexpr Duration kBetweenReads = 10ms;

}  // namespace

MountLocks::Watch::Watch(MountLocks& locks) : locks_(locks) {
  locks_.read_all();
  used_ = locks_.watched_.emplace(locks_.watched_.end());
  for (const Source& source : locks_.sources_)
    used_->claims.insert(source.in_use.begin(), source.in_use.end());
}

Result<void> MountLocks::Watch::confirm(Instant deadline) const {
  locks_.read_all();
  if (used_->has_lost_a_mount) return fail(Code::fenced, "a mount on which it had a lock has ended");
  return confirm_locks(locks_.session_, std::set(used_->claims), deadline);
}

void MountLocks::follow(LinuxLoop& loop, Descriptor pipe) {
  Source& source = sources_.emplace_back(std::move(pipe));
  readers_.spawn([this, &loop, &source] {
    for (; !source.has_ended; loop.sleep_for(kBetweenReads)) {
      loop.wait_readable(source.pipe.get());
      read_from(source);
    }
  });
}

void MountLocks::stop() {
  readers_.cancel();
  sources_.clear();
}

void MountLocks::read_from(Source& source) {
  while (!source.has_ended) {
    std::array<LockReport, 64> reports;
    const ssize_t size = read(source.pipe.get(), reports.data(), sizeof reports);
    if (size < 0) return;
    for (const LockReport& report : std::span(reports).first(size / sizeof(LockReport))) {
      if (report.is_taken != 0) {
        source.in_use.insert(report.claim);
        for (Used& used : watched_) used.claims.insert(report.claim);
      } else {
        source.in_use.extract(report.claim);
      }
    }
    if (size > 0) continue;
    for (Used& used : watched_) used.has_lost_a_mount |= !source.in_use.empty();
    source.in_use.clear();
    source.has_ended = true;
  }
}

void MountLocks::read_all() {
  for (Source& source : sources_) read_from(source);
}

}  // namespace wick
