#include "mount/freshness/kernel_turns.h"

#include <fmt/format.h>
#include <sys/socket.h>
#include <sys/stat.h>

#include <algorithm>
#include <charconv>

#include "mount/files/pages.h"
#include "mount/fuse/attributes.h"
#include "platform/linux/turn_helper.h"

namespace wick::mount {
namespace {

constexpr uint64_t kForGood = UINT32_MAX;  // In seconds.
constexpr int64_t kLeastToken = int64_t{1} << 60;

template <typename Reply>
bool reply_with(fuse_req_t request, const Reply& reply) {
  return fuse_reply_buf(request, reinterpret_cast<const char*>(&reply), sizeof reply) == 0;
}

}  // namespace

KernelTurns::KernelTurns(LinuxLoop& loop, Inodes& inodes, Descriptor helper)
    : loop_(loop),
      inodes_(inodes),
      helper_(std::move(helper)),
      folder_name_(fmt::format(".{:x}{:x}", loop_.random_below(UINT64_MAX), loop_.random_below(UINT64_MAX))),
      first_token_(kLeastToken + static_cast<int64_t>(loop_.random_below(kLeastToken))),
      changed_(loop_) {}

Result<bool> KernelTurns::run(Inode& inode, Instant deadline, const std::function<bool()>& work) {
  bool waits = false;
  const OrderRef order = WICK_TRY(take(inode, deadline, [&] { waits = work(); }));
  if (order && waits &&
      !changed_.wait_for([&] { return ended_ || order->stage != Stage::answered; }, deadline))
    return turn_came_too_late();
  return order != nullptr;
}

void KernelTurns::prepare() {
  if (!ended_ && (!folder_ || folder_->lookups == 0) && !slots_.front()) place(nullptr);
}

// Null if no turn was needed.
Result<KernelTurns::OrderRef> KernelTurns::take(Inode& inode, Instant deadline,
                                                const std::function<void()>& work) {
  OrderRef order;
  const Finally leave([&] {
    if (order && order->stage == Stage::wanted) order->stage = Stage::abandoned;
    if (order && order->stage == Stage::held) answer(*order);
  });
  const auto has_come = [&] {
    if (ended_ || (!order && inode.lookups == 0)) return true;
    if (!order) order = place(inode.shared_from_this());
    return order && order->stage != Stage::wanted;
  };
  if (!changed_.wait_for(has_come, deadline)) return turn_came_too_late();
  if (order && order->stage == Stage::missed && inode.handles > 0 && !ended_)
    return fail(Code::timeout, "the mount cannot reach the file in its own folder");
  work();
  // A copy, since `leave` still needs it.
  return OrderRef(order);
}

// Null if there is no room, or while another waits for the same file, whose writer may be stalled.
KernelTurns::OrderRef KernelTurns::place(const InodeRef& inode) {
  for (const OrderRef& other : slots_) {
    if (!other || other->inode != inode) continue;
    if (other->stage == Stage::wanted) return nullptr;
    if (other->stage != Stage::abandoned) continue;
    other->stage = Stage::wanted;
    return other;
  }
  const auto slot = std::ranges::find(slots_, nullptr);
  if (slot == slots_.end()) return nullptr;
  TurnOrder sent = {first_token_ + (slot - slots_.begin()), inode ? inode->number : 0};
  fmt::format_to(sent.path.data(), "{}/{}", folder_name_, slot - slots_.begin());
  if (!watch_) watch_ = loop_.watch(helper_.get(), [this] { receive(); });
  if (send(helper_.get(), &sent, sizeof sent, MSG_DONTWAIT | MSG_NOSIGNAL) != sizeof sent)
    return std::make_shared<Order>(inode, Stage::missed);
  return *slot = std::make_shared<Order>(inode);
}

bool KernelTurns::takes_lookup(fuse_req_t request, fuse_ino_t parent, std::string_view name) {
  fuse_entry_out out = {};
  InodeRef found;
  if (parent == FUSE_ROOT_ID && name == folder_name_) {
    if (!folder_) folder_ = inodes_.add(nullptr, {.kind = EntryKind::directory, .mode = 0700});
    found = folder_;
    out.entry_valid = out.attr_valid = kForGood;
  } else if (folder_ && parent == folder_->id) {
    size_t slot = kSlots;
    std::from_chars(name.begin(), name.end(), slot);
    if (slot < kSlots && slots_[slot]) found = slots_[slot]->inode;
  } else {
    return false;
  }
  if (found) {
    inodes_.remember(found);
    out.nodeid = found->id;
    out.attr = attributes_of(inodes_, *found);
  }
  if (!reply_with(request, out)) inodes_.forget(out.nodeid, 1);
  return true;
}

bool KernelTurns::takes_change(fuse_req_t request, fuse_ino_t id, const struct stat& values, int which) {
  const uint64_t slot = static_cast<uint64_t>(values.st_atim.tv_sec) - static_cast<uint64_t>(first_token_);
  if (which != FUSE_SET_ATTR_ATIME || slot >= kSlots || !slots_[slot]) return false;
  Order& order = *slots_[slot];
  // A helper that goes by other processes' descriptors may come by another version, or come again.
  if (!order.inode || order.inode->id != id ||
      (order.stage != Stage::wanted && order.stage != Stage::abandoned)) {
    fuse_reply_err(request, EINVAL);
    return true;
  }
  order.request = request;
  if (std::exchange(order.stage, Stage::held) == Stage::abandoned) answer(order);
  changed_.notify_all();
  return true;
}

void KernelTurns::answer(Order& order) {
  ++loop_.counter("mount_kernel_turns_total");
  const fuse_attr_out out = {.attr = attributes_of(inodes_, *order.inode)};
  order.stage = Stage::answered;
  order.inode->size_in_linux.reset();
  reply_with(std::exchange(order.request, nullptr), out);
}

// A job's helper ends only with all the job's processes.
void KernelTurns::receive() {
  TurnOrder done;
  const ssize_t size = recv(helper_.get(), &done, sizeof done, MSG_DONTWAIT);
  if (size < 0 && (errno == EAGAIN || errno == EINTR)) return;
  const uint64_t slot = static_cast<uint64_t>(done.token) - static_cast<uint64_t>(first_token_);
  if (size != sizeof done || slot >= kSlots || !slots_[slot]) return connection_ended();
  const OrderRef order = std::exchange(slots_[slot], nullptr);
  if (order->stage != Stage::held)
    order->stage = order->stage == Stage::answered ? Stage::ended : Stage::missed;
  changed_.notify_all();
}

void KernelTurns::connection_ended() {
  ended_ = true;
  changed_.notify_all();
  watch_ = nullptr;
}

}  // namespace wick::mount
