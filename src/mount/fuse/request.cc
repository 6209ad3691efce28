#include "mount/fuse/request.h"

#include <cerrno>
#include <utility>
#include <vector>

#include "protocol/outage.h"

namespace wick::mount {
namespace {

// Linux reports only a request's first signal, so a later SIGKILL must be looked for.
constexpr Duration kSignalCheckPeriod = 100ms;
// Copying a large read into Linux's pages takes as long as receiving it.
constexpr size_t kWorthAnotherCore = 128 << 10;

int error_number(Code code) {
  switch (code) {
    case Code::not_found:
      return ENOENT;
    case Code::exists:
      return EEXIST;
    case Code::version_conflict:
      return ESTALE;
    case Code::bad_capability:
    case Code::denied:
      return EACCES;
    case Code::invalid:
      return EINVAL;
    case Code::no_space:
      return ENOSPC;
    case Code::not_directory:
      return ENOTDIR;
    case Code::is_directory:
      return EISDIR;
    case Code::not_empty:
      return ENOTEMPTY;
    case Code::name_too_long:
      return ENAMETOOLONG;
    case Code::too_large:
      return EFBIG;
    case Code::cross_grant:
      return EXDEV;
    case Code::over_quota:
      return EDQUOT;
    case Code::outcome_unknown:
    case Code::handler_failed:
    case Code::incomplete:
      return ETIMEDOUT;
    default:
      return EIO;
  }
}

}  // namespace

Result<void> outcome_of_save(Result<void> saved) {
  if (!saved && is_silence(saved.error())) saved.error().code = Code::outcome_unknown;
  return saved;
}

Request::Request(Loop& loop, const Processes& processes, fuse_req_t request)
    : loop_(loop),
      processes_(processes),
      unanswered_(request),
      thread_(fuse_req_ctx(request)->pid),
      user_(fuse_req_ctx(request)->uid) {
  const auto interrupted = [](fuse_req_t, void* self) { static_cast<Request*>(self)->on_interrupt(); };
  fuse_req_interrupt_func(request, interrupted, this);
}

Request::~Request() { std::ignore = refuse(ENOTCONN); }

bool Request::answer(std::string_view bytes) {
  if (unanswered_ == nullptr) return false;
  return fuse_reply_buf(std::exchange(unanswered_, nullptr), bytes.data(), bytes.size()) == 0;
}

void Request::answer_in_parts(std::span<const Bytes> parts) {
  if (unanswered_ == nullptr) return;
  std::vector<iovec> pieces;
  pieces.reserve(parts.size());
  size_t size = 0;
  for (const Bytes& part : parts) {
    pieces.push_back({const_cast<char*>(part.view().data()), part.size()});
    size += part.size();
  }
  fuse_req_t request = std::exchange(unanswered_, nullptr);
  const Finally if_cancelled([&] {
    if (request != nullptr) fuse_reply_err(request, ENOTCONN);
  });
  const auto reply = [&] {
    fuse_reply_iov(std::exchange(request, nullptr), pieces.data(), static_cast<int>(pieces.size()));
  };
  size > kWorthAnotherCore ? loop_.offload(reply) : reply();
}

Result<void> Request::refuse(int error_number) {
  if (unanswered_ != nullptr) fuse_reply_err(std::exchange(unanswered_, nullptr), error_number);
  return {};
}

void Request::refuse(const Error& error) {
  note_cause(error);
  std::ignore = refuse(error_number(error.code));
}

void Request::note_cause(const Error& error) {
  if (!is_answered() && (is_outage(error) || error.code == Code::corrupt)) outage_ = error;
}

bool Request::until_interrupted(const std::function<void()>& wait) {
  bool done = false;
  Threads waiting(loop_);
  waiting.spawn([&] {
    wait();
    done = true;
    interrupted_.notify_all();
  });
  // Yielding first lets a lock that is free be taken even if a signal is pending.
  loop_.yield();
  interrupted_.wait_for([&] { return done || signal_check_; });
  return done;
}

bool Request::see_through() {
  interruptible_ = false;
  return unanswered_ != nullptr;
}

// Even the first check for a fatal signal is delayed, so that a call which is about to succeed can do so.
void Request::on_interrupt() {
  if (signal_check_) return;
  interrupted_.notify_all();
  signal_check_.emplace(loop_, [this] {
    if (unanswered_ == nullptr || !interruptible_) return;
    if (processes_.told_to_end(thread_)) std::ignore = refuse(EINTR);
    signal_check_->start(loop_.now() + kSignalCheckPeriod);
  });
  signal_check_->start(loop_.now() + kSignalCheckPeriod);
}

}  // namespace wick::mount
