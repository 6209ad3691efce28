#include "mount/behind/early_uploads.h"

#include "client/files/content.h"

namespace wick::mount {
namespace {

// Uploads wait this long, because they share the loop with the job's requests, and a short job does better to
// leave them to its end. By then most temporary files have also gone.
constexpr Duration kUploadAfter = 50ms;
// Uploads that start at the same tick share packets and syncs.
constexpr Duration kTimerPeriod = 5ms;
constexpr size_t kUploadsAtOnce = 256;

bool needs_upload(const Inode& inode) {
  const Writing* writing = inode.writing.get();
  return writing != nullptr && (writing->is(DraftState::queued) || writing->is(DraftState::held)) &&
         writing->draft && !writing->upload && inode.parent;
}

}  // namespace

EarlyUploads::EarlyUploads(Loop& loop, Publisher& publisher)
    : loop_(loop),
      publisher_(publisher),
      room_(loop, kUploadsAtOnce),
      timer_(loop, [this] { start_those_due(loop_.now()); }) {}

void EarlyUploads::add(const InodeRef& inode) {
  if (inode->entry.size > files::kMaxCarriedSize) {
    start(inode);
  } else {
    waiting_.push_back({inode, loop_.now() + kUploadAfter});
  }
  if (!timer_.running()) timer_.start(loop_.now() + kUploadAfter);
}

void EarlyUploads::start(const InodeRef& inode) {
  Threads& thread = running_.try_emplace(inode.get(), loop_).first->second;
  if (thread.size() > 0) return;
  thread.spawn([this, inode] {
    const Semaphore::Held room = room_.acquire();
    if (needs_upload(*inode)) publisher_.upload_ahead(*inode);
  });
}

void EarlyUploads::start_those_due(Instant by) {
  std::erase_if(running_, [](const auto& each) { return each.second.size() == 0; });
  for (; !waiting_.empty() && waiting_.front().due <= by; waiting_.pop_front()) {
    if (const InodeRef inode = waiting_.front().inode.lock(); inode && needs_upload(*inode)) start(inode);
  }
  if (!waiting_.empty()) timer_.start(std::max(waiting_.front().due, loop_.now() + kTimerPeriod));
}

Result<void> EarlyUploads::finish(std::span<const InodeRef> drafts) {
  return parallel_for(loop_, drafts.size(), kUploadsAtOnce, [&](size_t index) -> Result<void> {
    Inode& inode = *drafts[index];
    // Taking the thread out keeps the timer from destroying it during the wait.
    if (auto early = running_.extract(&inode)) early.mapped().join();
    if (inode.writing->draft && !publisher_.has_upload(inode))
      publisher_.keep_upload(inode, WICK_TRY(inode.writing->draft->upload()));
    return {};
  });
}

}  // namespace wick::mount
