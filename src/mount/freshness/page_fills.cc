#include "mount/freshness/page_fills.h"

#include <fcntl.h>
#include <sys/eventfd.h>
#include <sys/ioctl.h>
#include <sys/uio.h>
#include <unistd.h>

#include <condition_variable>
#include <deque>
#include <mutex>

#include "mount/fuse/request.h"
#include "platform/linux/descriptor.h"
#include "platform/linux/helper_thread.h"

namespace wick::mount {
namespace {

// Added to the count of fills that are over when the thread ends, so that nobody waits for it.
constexpr uint64_t kAllOver = uint64_t{1} << 62;

// Gives this thread a table of descriptors of its own, with only these two and the standard error.
bool keep_only(int one, int other) {
  const auto [low, high] = std::minmax(one, other);
  if (close_range(high + 1, ~0U, CLOSE_RANGE_UNSHARE) != 0) return false;
  close_range(low + 1, high - 1, 0);
  close_range(STDERR_FILENO + 1, low - 1, 0);
  close_range(STDIN_FILENO, STDOUT_FILENO, 0);
  return true;
}

// Closes the original.
Descriptor clone_of(int fuse) {
  const Descriptor original(fuse);
  Descriptor clone(open("/dev/fuse", O_RDWR | O_CLOEXEC));
  return clone && ioctl(clone.get(), FUSE_DEV_IOC_CLONE, &fuse) == 0 ? std::move(clone) : Descriptor();
}

// An error can be ignored: Linux asks for whatever it lacks.
void send(const PageFills::Fill& fill, const Descriptor& connection) {
  struct {
    fuse_out_header header;
    fuse_notify_store_out store;
  } lead = {{.error = FUSE_NOTIFY_STORE}, {.nodeid = fill.inode, .offset = fill.offset}};
  std::vector<iovec> parts = {{&lead, sizeof lead}};
  for (const Bytes& part : fill.pages) {
    parts.push_back({const_cast<char*>(part.data()), part.size()});
    lead.store.size += part.size();
  }
  lead.header.len = sizeof lead + lead.store.size;
  std::ignore = writev(connection.get(), parts.data(), static_cast<int>(parts.size()));
}

}  // namespace

// It is shared by the loop and the thread, either of which may end first. So it owns no descriptor.
struct PageFills::Filler {
  void run(int fuse, int doorbell) {
    std::unique_lock lock(mutex);
    if (stopping) return;
    const bool is_apart = keep_only(fuse, doorbell);
    const Descriptor connection = is_apart ? clone_of(fuse) : Descriptor();
    while (connection) {
      called.wait(lock, [this] { return stopping || !waiting.empty(); });
      if (stopping) break;
      const std::vector<Fill> fills = std::move(waiting.front());
      waiting.pop_front();
      lock.unlock();
      for (const Fill& fill : fills) send(fill, connection);
      eventfd_write(doorbell, 1);
      lock.lock();
    }
    eventfd_write(doorbell, kAllOver);
  }

  std::mutex mutex;
  std::condition_variable called;
  std::deque<std::vector<Fill>> waiting;  // A thread of the node waits for each.
  bool stopping = false;
};

bool PageFills::possible() const { return ended_ < kAllOver; }

void PageFills::answer(Request& request, uint64_t inode, uint64_t page, files::Extent pages,
                       std::span<const Bytes> bytes) {
  const auto bytes_of = [&](files::Extent wanted) {
    std::vector<Bytes> parts;
    for (uint64_t at = pages.begin; const Bytes& part : bytes) {
      const files::Extent common = wanted.within({at, at + part.size()});
      if (common.size() > 0) parts.push_back(part.slice(common.begin - at, common.size()));
      at += part.size();
    }
    return parts;
  };
  const uint64_t next = page + getpagesize();
  // Fills take turns, and an earlier one may be waiting for this very page.
  const bool is_awaited = std::ranges::any_of(under_way_, [&](const UnderWay& other) {
    return other.inode == inode && other.pages.begin <= page && page < other.pages.end;
  });
  // If the page were answered first, the job would race the thread for each of the others.
  if (!is_awaited && request.see_through()) {
    std::vector<Fill> fills = {{inode, pages.begin, bytes_of({pages.begin, page})},
                               {inode, next, bytes_of({next, pages.end})}};
    std::erase_if(fills, [](const Fill& fill) { return fill.pages.empty(); });
    push(std::move(fills));
  }
  request.answer_in_parts(bytes_of({page, next}));
}

void PageFills::push(std::vector<Fill> fills) {
  if (possible() && !filler_) start();
  if (!possible()) return;
  ++begun_;
  for (const Fill& fill : fills) {
    files::Extent pages{fill.offset, fill.offset};
    for (const Bytes& part : fill.pages) pages.end += part.size();
    under_way_.push_back({fill.inode, pages, begun_});
  }
  {
    const std::scoped_lock lock(filler_->mutex);
    filler_->waiting.push_back(std::move(fills));
  }
  filler_->called.notify_one();
  ++loop_.counter("mount_page_fills_total");
  await_fill(begun_, kNever);
}

void PageFills::start() {
  filler_ = std::make_shared<Filler>();
  doorbell_ = Descriptor(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
  if (!doorbell_ || !start_helper_thread(std::bind_front(&Filler::run, filler_, fuse_, doorbell_.get())))
    return stop();
  watch_ = loop_.watch(doorbell_.get(), [this] {
    if (eventfd_t count = 0; eventfd_read(doorbell_.get(), &count) == 0) ended_ += count;
    while (!under_way_.empty() && under_way_.front().number <= ended_) under_way_.pop_front();
    progress_.notify_all();
  });
}

bool PageFills::outwait(uint64_t inode, Instant deadline) {
  uint64_t last = 0;
  for (const UnderWay& fill : under_way_) last = fill.inode == inode ? fill.number : last;
  return await_fill(last, deadline);
}

bool PageFills::await_fill(uint64_t number, Instant deadline) {
  return ended_ >= number || progress_.wait_for([&] { return ended_ >= number; }, deadline);
}

void PageFills::stop() {
  ended_ = kAllOver;
  progress_.notify_all();
  if (!filler_) return;
  const std::scoped_lock lock(filler_->mutex);
  filler_->stopping = true;
  filler_->called.notify_one();
}

}  // namespace wick::mount
