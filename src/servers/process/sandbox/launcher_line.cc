#include "servers/process/sandbox/launcher_line.h"

#include <spdlog/spdlog.h>

#include <cstdlib>

namespace wick::process {
namespace {

// The launcher takes far longer than this to empty its socket.
constexpr Duration kPauseWhenFull = 10ms;

}  // namespace

LauncherLine::LauncherLine(LinuxLoop& loop, const Launcher& launcher)
    : loop_(loop),
      socket_(launcher.socket()),
      again_(loop,
             [this] {
               if (send_waiting()) last_caught_up_ = loop_.now();
             }),
      watcher_(loop) {
  watcher_.spawn([this] {
    do {
      loop_.wait_readable(socket_);
    } while (receive_note(socket_));
    spdlog::critical("stopping, because the launcher of jobs has died; start this processor again");
    std::_Exit(EXIT_FAILURE);
  });
}

Result<Descriptor> LauncherLine::request_sandbox(bool network, Descriptor empty_network) {
  return request({.kind = Note::Kind::build, .value = network}, std::move(empty_network));
}

Result<Descriptor> LauncherLine::request_edition() { return request({.kind = Note::Kind::refresh}, {}); }

Result<Descriptor> LauncherLine::request(const Note& note, Descriptor empty_network) {
  DescriptorPair sockets = WICK_TRY(make_note_sockets());
  waiting_.push_back({note, std::move(sockets[1]), std::move(empty_network)});
  if (!again_.running()) send_waiting();
  return std::move(sockets[0]);
}

// Returns whether any was sent.
bool LauncherLine::send_waiting() {
  const size_t before = waiting_.size();
  for (; !waiting_.empty(); waiting_.pop_front()) {
    const Request& next = waiting_.front();
    if (!send_note(socket_, next.note, {next.answer_on.get(), next.empty_network.get()})) {
      again_.start(loop_.now() + kPauseWhenFull);
      break;
    }
  }
  return waiting_.size() < before;
}

}  // namespace wick::process
